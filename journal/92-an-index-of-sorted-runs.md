# 92. An index of sorted runs

2027-01-08.

**The problem.** The index of transfers lived in fjall, in the same atomic write as the block. It hung the writer for good once compaction fell behind ([B186](B186-the-writer-slept-for-good.md)),
and it was most of the 320 bytes written for each transfer. Yet it says nothing that the bodies do not. A year at 3,000 transfers a second is 190 billion entries, in 7,700 eras at one block a second.

**The rule that made the rest easy.** Each file lists the heights that it covers, and the store says which heights it holds. The difference is *missing,* and a thread reads missing blocks again.
A crash, a damaged file, a migration, an imported era and a burst that came too fast are then one case. The index needs no journal and no manifest, and `add` can drop a block instead of waiting.
While anything is missing, a look-up that finds nothing says "try again", and never "not found".

| Layout | Bytes written for each entry | Reads for a look-up after a year | |
|---|---|---|---|
| A file for each era, as the review proposed | 9, calculated | 7,700 or more | About a second for each look-up. Filters in memory would take 240 GB |
| RocksDB, leveled and universal | 87 and 40 at 100 million entries, and growing | Few | [Entry 94](94-libraries-for-the-log-and-the-index.md) |
| Tiers of 8 files | 28 after a year and 14 to 19 with pruning, calculated | About 20 files | Over the budget even on a node that prunes |
| **Tiers of 32 files** | **9 with pruning, and 12 at two billion,** measured | 50 files on average and 100 at most, calculated | Chosen |

So the index knows heights, and not eras. A dropped era is masked at once. Its entries go when their file has no held height left, or at its next merge. If pruned entries become most of the
index, as on a keeper of scattered eras, the worst file is rewritten. Rewriting each file as soon as it is half dead would cost a node that prunes in order one more write of everything, for nothing.

**The format.** A key is 48 bits of a hash, as before. Sorted keys are written as gaps in a Rice code, and a height as its distance from the file's lowest. A larger file has smaller gaps and more heights,
so an entry takes 4.7 bytes in a file of any size, where key and height take 10. This alone halves the writes.

| Finding the page | Reads | Why not |
|---|---|---|
| A key for each page, in memory | 1 | 1.3 GB for a year, read at each start |
| A second level on disk | 2 | More format, and still memory that grows |
| A fixed page for each range of keys | 1 | Needs the count beforehand, which a merge that drops entries lacks. Senders could grind ids into one page |
| **Interpolation, and halving after four guesses** | 1 to 3, calculated | Chosen. Crowded keys cost a logarithm |

**Nothing on the way to a vote.** `add` keeps a pointer to the block's transfers. The nonces' hashes and the sort are done by whoever needs them first, which is nearly always the index's thread.
One thread does all the work. A merge of 150 GB takes many minutes, so every 262,144 entries it calls the same routine for all smaller work. That recursion replaced a state machine for each tier.
A merge starts only if twice its size is free, since a full disk would stop the log.

**Measured** with `cargo bench -p tessel-store --bench index -- FOLDER 2000000000 [518000000]`: uneven blocks with no pause, at over a thousand times the chain's peak, beside a file that appends and syncs 64 kB every 10 ms.
Every look-up was checked. It had four cores of a machine whose load was 30 to 100, and whose disk was shared with builds and other tests.

| | Pruned to 518 million | Not pruned | Not pruned, again |
|---|---|---|---|
| Until the last block was indexed | 214 s | 271 s | 264 s, and all merged after 350 s |
| `add`: p99.9, longest | 3 µs, 2.8 ms | 3 µs, 8.8 ms | 3 µs, 6.7 ms |
| The longest time for which blocks were dropped and offered again | 2.3 s | 3.4 s | 2.9 s |
| The synced append: median, p99.9, longest | 0.7, 20, 48 ms | 1.2, 71, 592 ms | 0.7, 49, 523 ms |
| Bytes written for each entry | 9.05 | 9.14, with merges owed | 12.0 |
| Files at most; memory at most | 194; 73 MB | 194; 72 MB | 194; 76 MB |
| A look-up afterwards, median | 0.69 ms in 173 files | 0.78 ms in 185 | 0.18 ms in 31 |
| Opening | 1.6 ms | 5.1 ms | 6.0 ms |

**Misses.**

- The target for a synced write was 20 ms at p99.9, and two runs of three missed it. A bare sync on that disk took 8 to 56 ms at p99.9 that hour ([entry 89](89-an-append-only-log.md)), so these runs cannot say how much is the index's.
  The half seconds may be the removal of 5 GB of merged files at once. It should be run again on a quiet disk.
- A transfer has two entries. So the index writes 18 bytes for it on a node that prunes, 28 on an archive after two days, and 38 after two months. An archive is thus over the store's 130.
- A year was not built. With a cold cache, 50 files at two reads of 0.1 ms would make 10 ms.
- A damaged file of two months takes about five hours to build again, at the measured 850,000 transfers a second. It goes on answering from its other pages, so only the keys on the bad page wait. If its footer is damaged, all misses do.

**Wrong guesses.** The first benchmark stopped the clock at the last block, and so left out merges that were owed: it showed 9.14 bytes where the truth is 12. And the first `find` called itself unsure whenever a
damaged file failed, even once that file's blocks had all been read again. It now goes by what was known to be damaged when it began.
