# Rounds, or windows

**The problem.** A slot had one leader and one block. The healthy wait of 4.4 s was nearly all spent waiting for the next slot, and under a third could
[keep the lead for good](46-audits.md#the-fifth-round-on-819ff04). Three patches to the roll call had each only moved the timing. With a third of the leaders bad, no tuning of
one block in 4 s gets the p99 under 17 s, since one wait in 81 meets four bad leaders in a row.

**Two designs** were built on 4ad34a8 as throwaways, attacked, and run with 1,200 processes on 60 hosts. Commit 67c5124 has both, with their models, attacks and reports.

- **Windows** keeps the clock grid: a leader every second, a guarantee every two, and windows of 6 s when that fails.
- **Rounds** end with a certificate, to justify or to skip. Timers are local, and the clock only paces blocks.

| p99 wait in seconds, at 3,000 a second | Timetable | Windows | Rounds, prototype | Rounds, as built |
|---|---|---|---|---|
| Real hosts: healthy | 4.4 | 1.9 | 1.8 | 1.8 |
| 6,000 a second | 42 | 57 | 33 | 2.1 to 5.1 |
| 399 killed | | 27 | 4.7 | 2.6 to 3.4 |
| As they return | 8.2 | 19 | 27 | 4.3 to 9.5 |
| 399 run `sabotage` | 23 | a third unpaid | 8.0 | 9.5 |
| Simulated: the worst attack known | never paid | 12 to 13 | 14 to 18 | 21 |
| Over five slots, Byzantine on slow links, the best adversary known | a third, calculated | about 24% | 42% | 42% |

Each real-host figure is one run, and each design faced an adversary written for it. The gain at 6,000 a second is from [the pool and the inbox](58-a-busy-wallet-among-1200.md), and not from the rules.

**Why rounds.** On real hosts blocks are slow: 1 MB takes about a second to be valid. A slow block makes a round longer, but loses a window. Rounds also take the clock out
of promise 4, where three audits had found bugs. Windows needed clocks within 0.3 s. The price is the last row, and we did not win any of it back.

**Where the healthy gain comes from.** The same rules with one block a slot give 5.6 s on real hosts, which is worse than the timetable's 4.4 s, since spreading ahead is gone and
1.5 MB takes 1.2 s to be valid. So all of it is from having four blocks a slot. None is from the clients: in a healthy run the lab holds each to its first node. Under attack they matter.
Against censors the wait was 5.3 s with [a second node after 1.75 s](51-a-second-node.md), and 10 to 16 s with the old patience. That cost 22 to 39% more submissions.

**What went.** The roll call, stewards, witnesses, paired slots, `OldNews`, previews and early execution, the clock survey and `Stall`. This overturns entries 23, 25, 26, 28, 43 and 47. Without their tests, the replica and
consensus went from 8,622 lines to 8,135, though consensus alone grew from 1,375 to 1,535.

**Not tried.** A code of rate one third, with voters who relay before they vote, would make withholding a body impossible. We allow time to fetch one instead.
