# Relays that share a link

*First written on 2027-01-04, in 40fe74e.*

**The problem.** With 399 of 1,200 validators down at the peak, 16 of 50 slots were lost ([27-at-full-scale.md](27-at-full-scale.md)).
Twenty validators on a host relayed at the same instant, the host dropped 10 to 18% of what they sent, and nobody could rebuild
the larger parts. A flat pace of 40 Mbit/s ended that, and added 0.3 s to every slot's finality.

**Reproducing it** (bc984a8). The simulator can now put validators behind one drop-tail queue: `shared_links`. We do not know the
real hosts' rate or queue, so we took two settings that both fit what was seen there, and later a worse one. **All figures for
shared links below are simulated,** on `world`, with 20 validators to a host and seed 1, once each. Times are p50 / p99 in ms.

## What was tried

- **Spreading** (e9cd34b). A relay spreads each broadcast over a time that grows with the *part's* number of shards, so that a
  validator receives a part at 25 Mbit/s. Parts under about 55 kB are not held back, and the last part is one of them. A broadcast
  joins its lane slice by slice, so nothing queues behind what is not yet due.
- **Mending** (e8d8ed9). When a part's shards stop for 250 ms, a validator asks their relays for half as many again as it lacks,
  those that it heard most lately first. It asks the proposer for its own. Whole parts from a random peer remain the last resort.

1,200 validators at 3,000 transfers a second, for 4 slots with all up, and for 10 with 399 down:

| Host's link | | All up: dropped | Finality | 399 down: dropped | Missed | Finality | Wait, p99 |
|---|---|---|---|---|---|---|---|
| 750 Mbit/s, 1.5 MB | Before | 12.8% | 285 / 384 | 14.8% | 5 | 9,512 / 19,585 | never |
| | A flat pace of 40 | 0.0% | 473 / 539 | 0.0% | 0 | 880 / 1,327 | 5,239 |
| | **Both** | 0.6% | 290 / 382 | 0.6% | 0 | 569 / 696 | 4,670 |
| 500 Mbit/s, 4.5 MB | Before | 9.6% | 294 / 396 | 16.4% | 5 | 9,050 / 16,185 | never |
| | A flat pace of 40 | 0.0% | 584 / 860 | | | | |
| | Spreading alone | | | 1.0% | 0 | 590 / 684 | 4,770 |
| | Mending alone | | | 12.7% | 0 | 603 / 1,113 | 5,342 |
| | **Both** | 0.7% | 293 / 390 | 0.9% | 0 | 583 / 679 | 4,681 |

400 validators, 132 of them down, for 10 slots:

| Host's link, and load | | Dropped | Missed | Finality | Wait, p99 |
|---|---|---|---|---|---|
| 300 Mbit/s, 1.5 MB; 3,000 a second | Before | 20.5% | 8 | 3,591 / 23,572 | never |
| | Spreading alone | 25.2% | 4 | 3,411 / 15,529 | never |
| | Mending alone | 28.5% | 0 | 919 / 1,116 | 6,793 |
| | **Both** | 15.8% | 0 | 586 / 1,087 | 6,345 |
| 500 Mbit/s, 4.5 MB; 6,000 a second | Before | 11.9% | 8 | 3,660 / 23,657 | never |
| | **Both** | 1.4% | 0 | 616 / 1,181 | 4,934 |

**Both are kept.** Spreading makes drops rare on the links that we had, and mending makes them survivable on any that we tried at
the peak. `scenarios/links/shared-links` guards each: with seed 1 the old pacing loses 4 of its 10 slots, and on a link of half the rate,
6 are lost without mending.

## What it costs

**A block that is not spread ahead is slower.** We turned the early cuts off, with a third down at 6,000 a second, so that every
block is one part of nearly 2 MB. Finality, p50, with mending:

| Longest spread | Own links, 120 validators | 500 Mbit/s, 400 validators | 300 Mbit/s, 400 validators |
|---|---|---|---|
| None at all | 1,355 | | |
| 0.6 s | | 2,878 | 6,299, and 3 slots missed |
| **1 s** | 2,006 | 2,799 | 4,103 |
| No limit, so 1.9 s (e9cd34b) | 2,517 | 2,594 | 3,079 |

At 300 Mbit/s none of these carried that load. We chose 1 s: such blocks are the late ones, which have little time, and it lost no
slot. On links of 1.9 s at the peak, among 100 validators, it adds half a second and loses no slot: finality is 12.7 s against 12.2
(p99), and with a third down 13.2 against 12.7. With a third of 60 saying that they are present and proposing nothing, two seeds
lost 8 and 17 of 39 slots with and without it. The p99 of finality rose from 3.9 to 4.6 s, and from 4.2 to 10.6 s.

**Healthy slots are no slower,** and take about 5% more processor time. Real drills of 20 validators on 10 cores, at 3,000 a
second, with seeds 1 to 3 and the commits taking turns:

| | | Final, p50 | Final, p99 | Wait, p99 | Cores |
|---|---|---|---|---|---|
| `world`, 48 s | bc984a8 | 245, 249, 255 | 335, 360, 347 | 4,308, 4,326, 4,329 | 0.155, 0.160, 0.162 |
| | 35476f9 | 274, 270, 250 | 361, 345, 367 | 4,352, 4,337, 4,321 | 0.168, 0.169, 0.160 |
| `lan`, 32 s | bc984a8 | 91, 89, 95 | 120, 128, 141 | 4,102, 4,093, 4,113 | 0.139, 0.139, 0.143 |
| | 35476f9 | 89, 88, 95 | 144, 137, 132 | 4,103, 4,094, 4,107 | 0.150, 0.142, 0.153 |

On `world` two of the three were over 20 ms slower. A drill's seed does not fix its proposers, and their headers, which are not
spread, came 19 and 28 ms later in those two. So we added `lan`, where it does not matter who proposes, and there the gap is gone.

## Wrong guesses

- The first plan was 40 to 60 Mbit/s. Twenty validators at that rate fill the very link that was the trouble: at 40, whole blocks
  of 1 MB still lost 8% at 500 Mbit/s, and none at 25.
- We took mending for the lesser half. By itself it lost no slot at the peak, while spreading by itself did on the narrow link.
- Slices for one peer first joined that peer's queue, each charged for a whole shard, and a test showed a long backlog losing some.
  They now wait outside the lane until it has room.

**Left open.** No rate is learned from losses. The simulator drops only what leaves a host, and none of this has run on many real hosts. It has since run
[behind links that the kernel limits](runs/README.md#since-then).
