# 165. Among 1,200, with bodies in parts

2027-01-08.

**The question,** written before the runs. Since [run 39](131-the-figures-among-1200.md), bodies leave in parts, lost transfers are echoed, returners take only balances, background work is staggered, and deadlines are leaner.
Each was built on a simulator or on 16 processes. What is the wait among 1,200 real processes now, at 3,000, 10,000 and 20,000 a second, as Frankfurt fails, and under `sabotage`, and what is the next bottleneck in each?
Does a handover with changed keys cost under a second? One machine has a tenth of the cores. The hosts are again 240 of 4 cores, so that the figures compare.

## The runs

Each ran once, on one set of hosts. **Every target for the wait was missed, and no gain in the p99 was shown.** These hosts were far slower than run 39's: a tenth of their processor time was stolen, and 1aeeb25c, which is run 38's code with few changes, waited over twice as long on them.
So `full-ten-thousand` was stopped after 25 s, to compare builds on the first 44 s of `full-region`. **20,000 a second was not run.**

| At 10,000 a second, p50 / p99 in s | Healthy, 12 s | Frankfurt dies | It stays down | Between cuts while down | Cores; Mbit/s while down |
|---|---|---|---|---|---|
| Run 38, efaa355d, on other hosts | 0.87 / 1.2 | 1.7 / 3.3 | 1.6 / 4.0 | 540 ms | 0.21; 22.9 |
| [Run 41](runs/reports/41-same-hosts-before.json), 1aeeb25c | 1.1 / 2.8 | 2.3 / 6.7 | 2.6 / 8.5 | 675 | 0.23; 22.3 |
| [Run 40](runs/reports/40-region-on-slow-hosts.json), f29c02b9, down for twice as long | 1.3 / 5.6 | 3.7 / 15.9 | 4.5 / 40 | 669 | 0.29; 21.8 |
| [Run 44](runs/reports/44-same-hosts-after.json), 8ed457b8 | 1.3 / 2.8 | 2.0 / 6.2 | 2.5 / 8.7 | 550 | 0.26; 17.4 |

- **Run 40 was a regression that no simulation had shown.** Small parts cost a fifth more processor time, and two new limits on forwarding starved the wallets of nodes on strained hosts. Run 44 has both undone together, so it gives neither's gain by itself.
- **Parts shorten the round and not the tail.** The busiest wallet's median is 5.7 s in runs 41 and 44 alike, while blocks are not full. Its leaders take in about 7,000 datagrams a round and are short of processor time. That is the next bottleneck.
- **Returners,** in run 40, were level after 5.3 s at the median. Half voted after 10.2 s and the last after 18.3, for 14.6 and 43 in run 38. The rest is L12's nine rounds.
- **Seats** ([run 43](runs/reports/43-seats.json), f29c02b9): twelve changed keys at each of four handovers, at 3,000 a second. All was paid, with a wait of 0.83 / 1.76 s.
- **`sabotage`** ([run 42](runs/reports/42-sabotage.json), f29c02b9) **broke promise 5,** with nothing final for 21.7 s. The median wait was 57 s, and 78,138 of 360,000 transfers had no answer 32 s after the load. That is worse than bc055182's run. [B187](B187-saboteurs-among-1200.md) has the trace.

The hosts cost 437 core-hours. Over a quarter of that went on idle hosts while records that were too large for one copy were gathered.
