# 130. What limits 10,000 a second among 1,200

2027-01-08.

**The question,** written before the run. With twenty beats, hubs, timed forwarding and shards dealt to a near quorum, what limits the wait at 10,000 transfers a second among 1,200 real processes?

One machine cannot answer it. At a quarter of a core each they need 300 cores, and small drills hide every cost that grows with the number of peers. The run uses 240 hosts of 4 cores, as the earlier figures did:
with twenty validators on 8 cores, the hosts themselves made the wait four times as long.

## The run

Run 37, at 1d7c27c1 with seed 701, once: 28 s at 3,000 a second, 44 s at 10,000 and 16 s at 20,000. The hosts were AMD EPYC with AVX-512, behind tunnels with an MTU of 1,500, and their clocks were first set by one of them.
It cost 107 core-hours, of which 46 went on starting the hosts. All 844,000 transfers were paid, and every promise held. [Its report](runs/reports/37-first-at-twenty-beats.json) is kept.

| A second | Wait p50 / p99, ms | Between cuts, p50 | Transfers in a block | Cut to report, p50 | Cores, Mbit/s |
|---|---|---|---|---|---|
| 3,000 | 801 / 1,232 | 307 | 941 | 536 | 0.15, 4.4 |
| 10,000 | 1,144 / **1,911** | 503 | 4,942 | 703 | 0.22, 11.6 |
| 20,000 | 6,337 / 18,864 | 638 | 7,887 | 797 | 0.23, 16.9 |

**The answer: a round grows with its block, and the block with the round.** A fit over the blocks of the first two rates, by when a quorum reached each stage:

| Leg | ms | And µs for each transfer |
|---|---|---|
| The cut ends, to the header | 12 | 3.7 |
| To enough shards | 114 | **16.5** |
| Rebuilding | 5 | 3.9 |
| Executing and signing | 25 | **12.1** |
| The votes and their certificate | 100 | 2.2 |
| To the end of the next cut | 28 | 4.4 |
| **A round** | **283** | **42.7** |
| Then the keep and finalize votes, and the report | 249 | 3.9 |

At 10,000 a second that settles at 283 / (1 - 0.427), or 494 ms. So each microsecond on that path is worth about 17 ms of the p99. At 20,000 blocks stopped at their 1 MB, a second apart.

- **Nothing was dropped** at a socket, an inbox or a quota at 10,000 a second, and hardly a shard was asked for again. The tunnels lost 0.07%, in bursts of up to 2,000. Their round trip was 3, 19 and 64 ms at p50, p90 and p99.
- **Hosts were 39% busy, and still short of cores.** Five validators execute the same block at the same instant. Threads waited two to three times as long as they ran.
- About one block in seven was short, and the slowest hundredth of transfers missed two or three blocks.
- About 40% of votes went to six collectors and not to two, since slow blocks made validators doubt the hubs.

## Our wrong guesses

- We expected forwarding to swamp the leaders. Its steps took under 1% of any core thread.
- We expected the bursts to set the p99. They were paid in 1.0 to 1.7 s, which is better than the rest.
- We first read a job as taking five times its processor time, and blamed barriers between threads. The probe missed threads that live for one job. `perf` on one host showed three times as much, and the probe now counts them.
- We blamed the last leg on far leaders. It was the cut itself, which the record dated by its end, and now dates by its start.

**The build was not the release profile's.** It had `lto = "off"`, to build sooner, which also stops inlining between a crate's own units. How much that cost was not measured.
