# 271. Small savings on a block's path, and ten million accounts

2027-01-09. The drills had eight validators and their driver on seven cores of a busy machine, on `world`, at 10,000 transfers a second for 15 s. The versions ran alternately.

## Ten million accounts

[Entry 187](187-waiting-for-memory.md) had a p99 of 2.5 s among sixteen on eight cores. With half as many validators the large state costs about 30 ms at the median, so we take that figure for a want of cores. **Sixteen were not run again.**

| Accounts | Wait, p50 / p99 in ms | From the cut to the header | Workers, ms a second |
|---|---|---|---|
| 400,000 | 624 / 864, 611 / 845, 613 / 866 | 18, 18, 18 | 103, 104, 105 |
| 10 million | 636 / 1,176, 637 / 875, 660 / 934 | 24, 27, 30 | 136, 145, 147 |

By `perf`, the difference is in walking and copying the tree, and in the allocator.

## How much is left to gain

At 3,000 a second, 300 real validators have a valid block after 100 ms and vote only after 135, since a vote also waits for its parent to be held. At 10,000 those times are 138 and 145 ms.
So there a quicker block gains 10 ms in the median round, and more only where the leader is far away. Among 1,200 it could gain 35 ms.

## Options

| Option | By itself | |
|---|---|---|
| Locate missing shards only at the code's own points, and not at all 65,536 | Rebuilding 47 kB took 0.61, 0.56 and 0.70 ms, and takes 0.29, 0.30 and 0.29. For 5 kB it is 0.1 for 0.7, and from 160 kB there is no gain | **Kept.** By arithmetic that is 1% of a validator's time. No wait was measured |
| The greeter copies its entries only when they change | Among 100 idle validators its thread took 1.15, 1.15 and 1.10 ms a second, and takes 0.67, 0.65 and 0.68 | Not kept yet: no test of what the node reports of its peers has run with it. Among 1,200 that thread took 7 ms a second |
| A leader hashes its parts before the cut ([entry 220](220-where-a-round-goes.md)) | Over 10 million: a header after 25, 23 and 23 ms, waits of 633 / 887, 657 / 948 and 652 / 916, and workers at 160, 152 and 169 | Not kept: 3 ms for an eighth more work |
| Freed pages are kept for 10 s, not 1 | Over 400,000: 608 / 848, 601 / 844 and 636 / 869, and workers at 99, 97 and 99 | Not kept: it cost 47 MB in [a stall](81-fees-that-are-never-paid.md) |
| That, with huge pages | 602 / 842, 597 / 844 and 605 / 833, and workers at 95, 98 and 94. It took 13 to 17 MB more | Not kept, for the same reason. It is the one gain in the wait here: 15 ms at the median |
| Huge pages alone | Over 10 million: 616 / 866, 661 / 919 and 678 / 940 | No gain |

The fourth needs no build: set `_RJEM_MALLOC_CONF=thp:always,metadata_thp:always,dirty_decay_ms:10000`.
