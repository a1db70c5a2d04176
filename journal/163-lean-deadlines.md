# 163. Lean deadlines, and fetching a withheld block early

2027-01-08.

**The problem.** Under `sabotage` at 3,000 a second, 40 simulated validators had a p99 wait of 11 to 27 s. A trace showed a first bad round of 2.2 to 3 s, later ones of 1.9 s, and 0.6 s more for the honest leader to fetch a block whose certificate was shown to it at the last moment.

**The arithmetic.** The slowest hundredth waits out about 3.7 bad leaders in a row. A model of that queue, with blocks of 1 MB unless said:

| A bad round takes | p99, s |
|---|---|
| 2.65 s, as when each withheld block is justified | 17.2 |
| 1.9 s, as when each is skipped | 11.7 |
| The same, but blocks after a bad round hold 250 kB; 500 kB | 19.8; 14.9 |
| The same, with blocks of 2 MB | 13.1 |
| 1.6 s, and the honest body leaves during the leader's wait | 9.2 |
| 1.4 s, with no time for a body at all | 7.1 |

So the size of a block is about right, and 8 s needs the backlog to travel before its round, whatever its parent turns out to be. That is not built.

**Rejected by argument.** Handing the lead back to a proven leader gains nothing against colluders who know the schedule, since they behave just when that would choose them. A leader cannot ignore a late certificate either: two honest validators who were shown it in time are enough to bind it.

**What was built, step by step,** among 40 on seed 1 for 70 s. A run of bad leaders is timed from the last honest cut before it to the first receipt after.

| | One bad leader; three, s | Honest blocks of 36 |
|---|---|---|
| 1aeeb25c | 5.4; 9.5 | 36 |
| The coming leader fetches from those whose votes it collects | 5.3; 9.6 | 36 |
| And a deadline of six hops and one body's time | 4.8; 8.4 | 35 |
| With five hops | 4.0; 8.1 | 32 |
| Six hops, and collectors name the voters to everyone | 4.1; 8.5 | 36 |
| Five hops, likewise | 4.1; 8.2 | 36 |

My first guess was wrong: the leader's fetch did not bind, but the slowest voter's, since nobody votes until the parent is held. Five hops left no margin, so six were kept.

**What failed next.** At light load a fifth of the honest rounds were lost. A fetch spread its requests over all peers, of whom a third had the block, and so took three tries. The first try now goes only to holders.
Among 199 the slowest fetch still took 0.9 s, for want of bandwidth, and one honest round in 35 was lost. So the deadline no longer guesses: it waits for the parent to be held, up to 800 ms longer. Then none of 68 was lost.
[The attack](212-the-worst-attack-on-lean-timers.md) found two more ways to stretch a round, a body of 2 MB and an idle rest. Both are closed.

| `sabotage`, 40 simulated, 3,000 a second for 120 s | Seed 11 | 12 | 13 |
|---|---|---|---|
| 1aeeb25c, p50 / p99 in s | 4.2 / 10.6 | 5.3 / 20.4 | 9.9 / 27.0 |
| f323c2ae, with that day's forwarding and parts too | 2.8 / 8.3 | 3.2 / 11.0 | 3.7 / 11.4 |

**The second row flatters these rules:** `sabotage` had not yet been taught them. Among 1,200 they never applied, [because of strikes](B187-saboteurs-among-1200.md).

**Recovery** at 62598491, on ten seeds from 1630000: none of 320 runs was late with crashes or no fault, none of 40 with colluders on `world`, and 7 of 120 with colluders on slow links, where 10 of 240 had been.
