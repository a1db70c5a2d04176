# 166. The final rules among 1,200

2027-01-09.

**The questions,** written before the runs. One machine has a tenth of the cores that they need, and the hosts are again 240 of 4 cores.

1. With no strikes from the chain's start, do [lean deadlines](163-lean-deadlines.md) hold under `sabotage` among 1,200, or are honest rounds lost? The answer must come while the rules can still change.
2. On the final rules, what is the wait at 3,000, 10,000 and 20,000 a second, as Frankfurt fails and returns, under `sabotage`, across handovers and in a power cut? What does bc055182 take on the same hosts?
3. Do 20,000 fresh random scenarios pass, with and without seats? They need about 60 core-hours.

## The runs

All are of ae0ab061 but run 48, and all but run 45 shared one set of hosts, in the order of their numbers. Every transfer was paid. **Every target for the wait was missed, and run 50 broke promise 5.**

| Run | Load a second | p50 / p99, s |
|---|---|---|
| [48](runs/reports/48-baseline.json), bc055182 | 3,000 for 40 s | 1.35 / 1.97 |
| [46](runs/reports/46-ten-thousand.json), [49](runs/reports/49-both-loads.json), [51](runs/reports/51-both-loads.json) | 3,000 for 40, 20 and 20 s | 0.70 / 0.98; 0.68 / 0.95; 0.67 / 0.93 |
| The same | 10,000 for 200, 30 and 30 s | 0.81 / 1.51; 0.79 / 1.24; 0.79 / 1.15 |
| 46 | 20,000 for 30 s; from 5 s after that | 8.4 / 44; 6.2 / 24 |
| [47](runs/reports/47-region.json) | 10,000 for 12 s before any fault, with one gap of 2 s between cuts | 0.92 / 3.69 |
| 47 | Frankfurt dies; is down; returns | 1.51 / 3.32; 1.31 / 2.76; 0.88 / 2.54 |

Half of the returners voted after 6.5 s, and the last after 16.8 s. Run 38 had 4.0 s while down, 4.6 s on return and 43 s for the last vote, but on other hosts, so no one change can claim the difference.

| `sabotage` | p50 / p99, s | Deliveries a slot | Promise 5 |
|---|---|---|---|
| Run [45](runs/reports/45-sabotage-901.json) | 5.3 / 19.0 | 2.42 million | Held |
| Run [50](runs/reports/50-sabotage-905.json) | 9.9 / 27.6 | 1.97 million | **Broken:** nothing was final for 22.3 s, around four lost rounds in a row |
| Run [52](runs/reports/52-sabotage-907.json) | 4.3 / 16.3 | 2.29 million | Held |

In run 45 the traced validator's deadlines were lean in all but six of 130 rounds. Lost rounds still cost about two seconds each. It also sent 35 of its votes to about 400 validators each, which is over half of the messages
that its voting rules addressed. So it heeded the colluders' pleas for a hurry. My guess, not traced, is that one or two honest askers on crowded hosts complete the third that L13 asks for.

**Not built.** Forgiving n − 1 strikes for the nth justified round in a row would, by arithmetic, clear strikes 3.7 times as fast under attack, and lengthen [B61](B61-colluders-on-slow-links.md) by a fifth.
Without it, 40 simulated validators under `sabotage` at 1,000 a second had p99 waits of 14.7, 15.7 and 36.6 s in the 140 s after three partitions.

**Not run:** handovers, a power cut, the long partition and fork, a thousand kills, and the replay of these traces. [167](167-forty-thousand-scenarios.md) has the random scenarios. The hosts cost 628 core-hours.
