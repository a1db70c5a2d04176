# 94. Libraries for the log and the index

2027-01-08.

**The problem.** [The log](89-an-append-only-log.md) and [the index](92-an-index-of-sorted-runs.md) are our own code, and a well-kept library should be preferred if it holds. Two were tried in a scratch program:
commonware-storage 2026.12.0, and RocksDB 11.8.1 through its C interface. All had the same four cores of a busy machine with a shared disk, so the times are rough and the bytes are exact.

## The log

Each block was two synced writes: the header, body and nonces, and then two certificates. Ours is the whole store, so it also indexed and kept `confirmed`. commonware's was its contiguous journal, and RocksDB kept the bodies in blob files.

| 1,500 blocks of 750 transfers, three runs in turn | Ours | commonware, `sync` | RocksDB, strict |
|---|---|---|---|
| A write, median | 0.7, 3.2, 1.4 ms | 2.4, 3.0, 2.5 ms | 0.5, 0.7, 0.6 ms |
| p99.9 | 11, 89, 14 ms | 24, 23, 30 ms | 9, 12, 12 ms |
| Bytes written for each transfer | 97, with the index | 98 | 148 |
| Memory | 43 MB | 26 MB | 45 MB |
| Opening | 12 to 51 ms | 89 to 313 ms | 27 to 51 ms |

The second and third runs shared the disk with the index's benchmark. For the faults, each store had 130 small blocks over several files, and was read back in full. A flip chose a file evenly, and then a bit.

| | Ours | commonware, `commit` | commonware, `sync` | RocksDB, defaults | RocksDB, strict |
|---|---|---|---|---|---|
| 300 flipped bits: whole | 63 | 54 | 53 | 0 | 0 |
| Reported | 237 | 201 | 247 | 267 | 300 |
| **Synced writes gone in silence** | 0 | **45** | 0 | **33** | 0 |
| Wrong bytes, panics, hangs | 0 | 0 | 0 | 0 | 0 |
| 50 kills, 50 runs with EIO at a sync, 50 with ENOSPC at a write: acknowledged writes lost | 0 | 0 | 0 | 0 | 0 |

Both libraries, in their quick or default form, take rot near the end for a torn write, as fjall did. Both can be set not to: commonware by `sync`, which also syncs its offsets and a watermark, and RocksDB by
`kTolerateCorruptedTailRecords` with its logs tracked in the manifest. So set, **both held.** The errors were injected with strace, which fails a call but drops no page, and no library was given a power cut.

## The index

The keys and the uneven blocks were those of our benchmark. RocksDB had no write-ahead log, no compression and otherwise its default sizes. These are single runs, since the gaps are wide and the runs long.

| | Ours | RocksDB, leveled | RocksDB, universal | commonware's freezer |
|---|---|---|---|---|
| Entries | 100 million | 100 million | 100 million | 1 million. 5 million did not end in 200 s |
| Time | 8 s | 182 s | 166 s | 114 s |
| Bytes written for each | 7.9 | 87 | 40 | 70 |
| On disk | 452 MB | 1,810 MB | 1,821 MB | 98 MB |
| Memory | 56 MB | 124 MB | 119 MB | 28 MB |
| The caller's wait for a block, median | Under 1 µs | 5.7 ms | 5.1 ms | 212 ms |
| A look-up, median | 0.15 ms | 0.06 ms | 0.08 ms | 0.17 ms |

The freezer also cannot delete. commonware's other index is in memory. Sorted files made by hand and ingested would spare RocksDB its memtable, but that is most of our index already. The libraries' indexes were given no faults, as their bytes rule them out.

## The choice

Our own, for both.

- **The index** is not close. Two entries at 40 bytes are four times its share of the 130 bytes.
- **RocksDB** had the quickest writes, and the steadiest. But it writes each body twice, which alone is over the target, and its crate needs a C++ compiler and libclang.
- **commonware's journal** is a fair log, at the same bytes. But it prunes only from the front, and a keeper drops eras from the middle and adds old ones. It needs its own asynchronous runtime, so our simulator could not run
  it on its disk. With that runtime the scratch program had 340 lines in its tree of dependencies, aws-lc among them. It would replace the framing and the recovery, and leave the packs, eras, snapshots and `confirmed` to us.

**A wrong guess.** That RocksDB's defaults would be the safe yardstick. They lost synced writes without a word in one flip of nine.
