# 118. Figures from an idle machine

2027-01-08.

**The problem.** The new store, the keepers and catching up were all measured on an overloaded machine. The store met its target for writes in one window of five ([entry 89](89-an-append-only-log.md)),
and nobody could say how much of that was the disk's other users. Nor was it known whether the main job had got worse.

These are all the runs, on an idle virtual machine with 32 cores (AMD EPYC) and ext4, whose host had other tenants. Old is bc055182 and new is d6fa1701, both release builds. The handovers of [entry 113](113-handing-over.md) came later, and are not measured.

## The peak load

`scenarios/load/peak` with `duration_s` at 60, in this order. Each run finalized all 180,000 transfers, missed no slot and broke no promise.

| Build | Seed | Wait p50 / p99 / most, ms | Final p50 / p99, ms | Cores | Peak MB | Mbit/s |
|---|---|---|---|---|---|---|
| Old | 1 | 1,193 / 1,751 / 1,967 | 589 / 753 | 0.331 | 103 | 5.68 |
| New | 1 | 1,204 / 1,763 / 1,940 | 601 / 751 | 0.311 | **121** | 5.71 |
| Old | 2 | 1,213 / 1,875 / 2,361 | 592 / 1,122 | 0.322 | 105 | 5.63 |
| New | 2 | 1,221 / 1,790 / 1,979 | 611 / 846 | 0.342 | **120** | 5.75 |
| Old | 3 | 1,205 / 1,765 / 1,965 | 598 / 762 | 0.335 | 101 | 5.67 |
| New | 3 | 1,196 / 1,772 / 2,019 | 589 / 805 | 0.312 | **121** | 5.69 |

Waits and processor time differ by less than the seeds do. During the new build's second round, which includes its benchmarks below, the processors waited 10 s in all for the host, against under 1 s in the others.

**Memory is worse, by 15 to 20 MB in every pair.** Entry 89 saw 32 MB more after 280 s, so a minute probably does not show all of it. The cause was not traced. A validator also sent up to 2% more in each pair.

## Writes that votes wait for

The target is 20 ms at p99.9. This is one run of `cargo bench -p tessel-store --bench peak -- 6144 2048`, with 6,144 writes in each window. The old benchmark has other blocks and no p99.9, so it was not run.

| Blocks | A write: p50, p99, p99.9, most | A bare sync of one byte, meanwhile | Written for each transfer | Memory |
|---|---|---|---|---|
| 1 to 2,048 | 0.57, 6.4, **7.2**, 9 ms | 0.25, 0.4, 0.7, 1 ms | 103 bytes | 127 MB |
| To 4,096 | 0.58, 6.0, **7.4**, 17 ms | 0.25, 0.4, 0.5, 1 ms | 103 bytes | 131 MB |

**The target is met in both windows,** even by the slowest write. But at p99.9 a write takes over ten times a bare sync here, where the busy disk made it look like twice. So the tail is the store's own work or its larger writes, and was not traced.

**What was missed.** We guessed that a window would take under a minute. It takes nearly three, of which the store's share is 8 ms of processor time for each block. Three earlier runs were stopped at 58 s, before they had printed a figure.
This one was stopped at 350 s, in its third window. So no era was pruned in the measured time, and only entry 89 has figures for that.

## The index

`cargo bench -p tessel-store --bench index -- FOLDER 300000000`, twice.

| | First | Second |
|---|---|---|
| Until the last block was indexed; until all was merged | 21 s; 32 s | 20 s; 31 s |
| `add`: p99.9, longest | 3.2 µs, 0.1 ms | 3.0 µs, 3.8 ms |
| The longest time for which blocks were dropped and offered again | 1.7 s | 1.5 s |
| The synced append: median, p99.9, longest | 0.6, **9.9**, 12.1 ms | 0.6, **9.4**, 11.5 ms |
| A look-up meanwhile: median, longest | 0.9, 18 ms | 1.0, 22 ms |
| A look-up afterwards, in 35 files: median, p99.9 | 0.20, 0.39 ms | 0.20, 0.32 ms |
| Bytes written for each entry | 9.00 | 9.00 |
| Files at most; memory at most | 194; 66 MB | 193; 60 MB |
| Opening | 1.2 ms | 1.1 ms |

The append stays under 20 ms. But this is 15% of the size in [entry 92](92-an-index-of-sorted-runs.md), with 1.3 GB of files, so it does not say whether removing 5 GB at once causes the half seconds seen there.

## Catching up

Four real validators with the default settings, on links of 3 ms. Each trial was run once, on the new build only. The two chains ran at the same time, on 16 cores each.

| A validator returns | Until | Took | Target |
|---|---|---|---|
| Needed, and 200,000 transfers behind among 400,000 accounts. As it fetches the state, all that is sent to it is lost for 12 s | The next final block, from when the links are well | 2.7 s | 6 s |
| The same with a lost store, and with loss both ways | The same | 2.7 s | 6 s |
| 900,000 transfers behind, in about 180 blocks, among 3,000 accounts | It has its peers' next block, from its start | 1.0 s | 10 s |
| The same, as an archive | The same | 0.4 s | 10 s |
| The same, as an archive that is needed | The same | 4.5 s | 10 s |

The last three watch the validator's height. So only the last shows that it voted, and none shows when an archive has all its bodies again. Their state is small, and the load had ended.
