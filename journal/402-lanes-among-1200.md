# Lanes among 1,200

2027-01-10.

## The question

Lanes pay 30,000 a second among 7 real processes, and work among 200 simulated ones. Neither shows whether groups form by region from noisy round trips,
whether relays on hosts that lose a third of their time hold batches up, or what a validator spends when it shares four cores with four others.
One machine cannot run 1,200 processes at that rate, so this takes 240 hosts as in [entry 400](400-where-the-time-goes.md), with the bare skeleton on the same ones.

## The runs

Each is one drill of `full-lanes`, on its own set of hosts, with packets of 1,500 bytes. The first had lanes alone. The second also had [the cuts in processor time](445-a-block-after-its-signatures.md) and the changes below, on hosts that lost twice as much time.
Their whole tables are [68](runs/reports/68-lanes-first.md) and [69](runs/reports/69-lanes-second.md). 71f73975 did not run on these hosts.

| | First | Its skeleton | Second | Its skeleton |
|---|---|---|---|---|
| Stolen at 3,000 a second: median host, p90, worst | 5%, 28%, 67% | 4%, 30%, 69% | 11%, 54%, 72% | 9%, 44%, 64% |
| The wait at 3,000, p50 / p99 ms | 845 / 1,436 | 743 / 984 | 1,058 / 2,137 | 813 / 1,060 |
| At 10,000 | 946 / 3,944 | 813 / 1,071 | 1,343 / 7,125 | 822 / 1,071 |
| At 20,000 | 1,330 / 23,610 | | 2,414 / never | |
| At 30,000 | 7,127 / never | 868 / 2,001 | 23,292 / never | 886 / 1,238 |
| The most that was paid in a second | 18,516 | 29,851 | 14,141 | 30,041 |

**Lanes carry real transfers among 1,200, and miss the target by far.** No promise of safety broke. In both runs some dozens of validators on the slowest hosts ended behind, which breaks `Recovery`, and the first broke `NotLost` too.

What worked: at 10,000 a second nearly every block was made from batches, and a validator sent 10 to 12 Mbit/s, as the skeleton does. So groups do form by region.

## Where the time goes

A validator's processor time at 10,000 a second, in ms a second:

| | First | Second | The second's skeleton |
|---|---|---|---|
| Checking batches | 49 | 58 | 67, and 6 for coding |
| Making and hashing blocks | 51 | 51 | 10 |
| Receiving, with the lanes' machine | 67 | 73 | 36 |
| Votes and all else on the core thread | 52 | 39 | 32 |
| Sending, with the lab's delays | 19 | 24 | 10 |
| API, store and the rest | 30 | 36 | 3 |
| All | 268 | 281 | 163 |

A block's stages at 10,000 a second, in ms from the cut until half of the validators had got there:

| | First | Second | The first's skeleton |
|---|---|---|---|
| The header leaves | 32 | 77 | 0 |
| The block is valid | 115 | 184 | 78 |
| Justified | 305 | 420 | 292 |
| Reported | 601 | 813 | 567 |

## What stands in the way

1. **A block costs five times the skeleton's, and it is all inside the round.** It is about 4.5 µs a transfer, for 1. Five validators of a host do it in the same instant, so a voter needs 17 to 22 µs of the clock for each.
   A round then grows by that times the rate, and so does its block. At 20,000 a second that alone about doubles the round, and at 30,000 blocks reach their 2 MB and the rate falls.
   The skeleton changes a flat tree in place, whose leaf is one hash of four accounts without their addresses. Tessel copies each changed node, hashes groups of eight accounts with their addresses, and writes and codes a body.
2. **One slow leader sets the p99.** Even at 3,000 a second, one round in a hundred took 0.6 s in the first run and 1.4 s in the second. That needs [terms](425-terms.md).
3. **The slowest hosts fall behind, and then cost the others.** They fetch bodies, which took 152 ms a second of the others' background workers at the end of the second run, and added a third to the traffic. Their clients are the slowest hundredth from 10,000 a second on.
4. **Each vote takes 15 to 65 ms longer than the skeleton's.** The core thread waits two to three times as long for a processor as it runs. A message wakes more threads here, and on such hosts a wake-up is probably where time is stolen. That is a guess.

Between the runs, workers got a higher priority than checkers, blocks of under 1 MB stopped using helper threads, and emptied batches stopped being scanned. The hosts differ too much to say what any of that gained.

## A cheaper stand-in

100 validators on 20 such hosts have the same load of lanes and blocks for a twelfth of the cost, though each node has twelve times the clients. They paid 20,000 a second at 943 / 2,301 ms, and kept up with 30,000 but for one skipped round, which cost 2.7 s ([70](runs/reports/70-lanes-among-100.md)).
A profile of one of those hosts at 20,000 a second is flat:

| Thread | Share of the host | Of which |
|---|---|---|
| Checkers | 9.8% | Two thirds are the curve |
| Workers | 9.1% | SHA-256 22%, waiting for the tree's memory 18%, copying 10%, page faults 9%, executing 8% |
| Receiving | 9.0% | A quarter is the packers' signatures, one for each batch |
| Core | 8.5% | A third is pairings |
| API | 7.5% | |
| The hosts' tunnel | 5.6% | |

## The allocator is not it

The guess was that misses of the TLB, or a preempted holder of the allocator's one lock, explain why these hosts are so much slower than a quiet machine. These ran in turn on one set of 20 hosts, at 25,000 a second for 18 s.

| Settings | Stolen, median host | p50 ms | All threads, ms a second | Workers | Most memory, MB |
|---|---|---|---|---|---|
| As built | 5% | 1,356 | 458 | 87 | 434 |
| Huge pages | 5% | 1,381 | 452 | 74 | 474 |
| Eight arenas | 4% | 1,820 | 439 | 77 | 419 |
| Huge pages and four arenas | 8% | 2,013 | 462 | 90 | 525 |
| As built, again | 10% | 3,166 | 454 | 86 | 389 |

Nothing differs by more than the hosts did from minute to minute, so nothing changed. In every run a host or two fell seconds behind: five validators need about three cores at that rate, with the kernel's part, and a host that loses a third has less.
