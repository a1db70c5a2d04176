# 480. A block from its batches

## The problem

[Among 1,200](402-lanes-among-1200.md), making a block from cited batches took about 4.5 µs of processor time for each transfer, all inside the round, and five validators of a host did it in the same instant.
The aim was 1.5 µs, with every root and byte as before. [Entry 481](481-slabs-for-the-tree.md) has the part about the tree's memory.

## The limit

These are counted for Zipf senders and payees. A line is 64 bytes that are read or written for the first time in the block.

| For each transfer | 3,000 among 400,000 | 7,000 | 20,000 | 20,000 among 100 million |
|---|---|---|---|---|
| Accounts that change | 1.10 | 0.99 | 0.81 | 1.21 |
| Compressions for the state, with groups of eight accounts | 32.5 | 26.3 | 18.3 | 48.6 |
| **With groups of four** | 22.1 | 17.6 | 12.2 | 36.6 |
| With every hash kept | 16.7 | 12.9 | 8.6 | 30.5 |
| Lines of the tree, before | 40 | 29 | 16 | 85 |
| **Now** | 29 | 21 | 13 | 56 |
| If it changed in place | 9 | 7 | 5 | 16 |

The transfers' own tree adds 3 compressions and the body's shards 2.6. The entry, the list of transfers and the body add about 12 lines.

On the shared Zen 5 that all figures are from, a compression takes 15 to 17 ns in sixteen lanes and 26 to 29 without AVX-512. With cold caches, a small C program measured these:

| ns | Pages of 4 kB | Huge pages |
|---|---|---|
| A miss that nothing overlaps | 480 | 227 |
| Each of many that are prefetched | 46 | 14 |
| A line, in copying prefetched nodes of 512 bytes | 13 | 5.8 |

So a block of 7,000 cannot take less than 23 × 16 + 33 × 5.8 ns, or **0.56 µs a transfer**, and 0.82 without AVX-512. That counts no execution and no erasure code.

## How it was measured

`cargo bench -p tessel-ledger --bench state` makes blocks from batches, keeps eight states, and sweeps 64 MB through the caches before each block.
One program's time varied by a factor of two from core to core and from minute to minute, so the first comparisons showed nothing.
From then on all builds ran at once on one core, each timed by its thread's clock, and that on four cores. Their ratios then repeat within a few percent. Compare figures only within a row.
All builds printed the same hash of all their roots and bodies' names. "Without AVX-512" is a build whose test for it was edited to fail.

## Each change by itself

| Change | Measure, µs a transfer | Before | After |
|---|---|---|---|
| Two messages at once in the SHA instructions, with no buffers | ns a compression in a tree, without AVX-512 | 57, 67 | 27, 29 |
| A new node is written once, in its place, and prefetching does not wait | Hashing 7,000 | 1.42 | 1.11 |
| A block reads each account once, 256 transfers' at a time | Executing 7,000 | 0.69 | 0.28 |
| Slabs for the nodes | Hashing 3,000, and freeing | 1.40, 0.21 | 1.24, 0.10 |
| Groups of four | The same | 1.24, 0.10 | 1.05, 0.13 |
| Slabs for the addresses | Reading batches, executing and hashing 3,000 | 0.45, 0.37, 1.25 | 0.34, 0.31, 1.19 |
| A body is named without copying its pieces together | Naming 4,000 | 0.175 | 0.155 |
| The directory's neighbours and spelled addresses are prefetched | Executing and hashing among 20 million, where a tenth open accounts | 0.64, 3.03 | 0.39, 2.63 |
| A level's nodes are all asked for before any is read | Hashing 4,000. It is within the noise | 1.21 | 1.20 |

## Together

| µs a transfer inside the round: the mean of four cores, and the worst | Before | Now | Without AVX-512, before | Now |
|---|---|---|---|---|
| 3,000 among 400,000 | 2.97, 3.53 | **1.46**, 1.74 | 4.78, 5.45 | 1.82, 2.19 |
| 7,000 | 2.42, 2.89 | **1.23**, 1.47 | 3.86, 4.42 | 1.50, 1.83 |
| 20,000 | 1.97, 2.34 | **1.05**, 1.20 | 3.03, 3.52 | 1.24, 1.47 |

Of the 1.23, executing takes 0.24, hashing 0.82 and naming the body 0.14. That is 2.2 times the limit. What is left is mostly waiting for the old and the new nodes.

Four real validators on `world` shared four cores with their clients, at 20,000 a second for 20 s, in blocks of 4,000. Both builds were of 666d7458, one with these changes reverted, so neither has the last three changes of that list. They ran in turn, and every promise held.

| | Before | After |
|---|---|---|
| Workers, µs a transfer | 3.15, 3.35, 3.20 | 1.80, 1.95, 1.75 |
| Freeing, µs a transfer | 0.18, 0.20, 0.19 | 0.11, 0.11, 0.10 |
| From the cut to the header, ms | 20, 22, 20 | 13, 12, 11 |
| All threads, ms a second | 578, 600, 576 | 562, 551, 514 |
| The wait, p50 / p99 ms | 543 / 818, 536 / 769, 544 / 776 | 526 / 745, 542 / 911, 543 / 873 |

In two more pairs, with 95a76ab3 and on a much busier machine, the workers took 1.75 and 1.70 for 3.00 and 2.80, and the p99 was 740 and 824 ms for 946 and 966. That build has other changes too.

**So real processes miss the 1.5,** and so do small blocks without AVX-512. Among four, the wait does not show the gain, and two of the first three p99s are worse. Nothing was run among 1,200.

## What failed

- **Prefetching at the pace of the hashes.** A callback between compressions asked for a few nodes each time, so that the waits would hide behind the arithmetic. Hashing took 1.01 to 1.04 for 0.94, at three paces. The prefetch instructions stalled as long as in bursts.
- **Prefetching into the second-level cache only** took 1.46 for 1.11, and **128 nodes at a time** 1.28. Sixteen took as long as 32.
- **Groups of four, before the slabs,** gained 0.13 inside the round and lost 0.06 in freeing, which agrees with [entry 445](445-a-block-after-its-signatures.md).
- **Prefetching addresses while a batch is parsed** took 0.42 for 0.30 among 20 million. A plain loop of reads afterwards is better.
- **The guess that hashing was the larger part** was wrong with AVX-512, where it was about a fifth. The largest gain came from the walks and copies in executing.

## Not built

- **Changing the tree in place,** with overlays for newer states, would touch a third of the lines. But a node keeps every state of the last second and every sixteenth for longer, to serve peers. The base could then move only with 16 or more overlays on it, or by copying its pages every sixteen blocks.
  With differences for older states instead, going back for statements would move the state that the next block needs, and a simulation's validators could not share a genesis.
- **Hashing on a batch's arrival** moves only the transfers' leaves, 0.02 µs. All else depends on the order. **The body's name** must be checked before the vote, or a certified block might not be fetchable.
- **Batches as columns** would halve an entry's 300 bytes, for about 0.03 µs by counting.

## Before and after the round

In those drills a transfer also took 0.38 µs on the disk's thread and 0.16 on the index's. In the benchmark, reading its batch takes 0.28, and its nonces, the sorted ids and the guide 0.11 together. These were left alone, since checking signatures takes over 3.

## How it was checked

`tests/plain_blocks.rs` runs random blocks of up to 3,000 transfers, on any earlier block, beside a plain list of accounts that is hashed one node at a time by the library. It fails if one changed account is not marked.
The tree's own property test and the pinned vectors stand. The hashes' tests now take from 2 to 35 messages, so that both kinds of arithmetic and the library each get some.
The prefetch instruction for ARM has not been compiled, for want of that target.
