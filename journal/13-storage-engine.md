# The storage engine, and the index of transfers

*First written on 2027-01-04, in c131f9d.*

**The problem.** At peak a block is 0.9 MB and has 12,000 transfer ids, each of which a client may look up later. The ids are
random, so they land all over any index. The block must be synced while its justify votes are on their way (S7), and a 19 MB
snapshot follows every 64 blocks.

**Two engines were built** behind one trait, and measured with `cargo bench -p tessel-store`: 400,000 wallets, real bodies, and
a block about every 0.3 s. The machine was shared and busy, so trust the ratios and the medians. Figures are for each block, over
heights 257 to 512.

| | Store a block, p50 / p99 | Make it final, p50 / p99 | CPU | Written | Search, p50 | On disk |
|---|---|---|---|---|---|---|
| redb 5, a B-tree (commit 40db1a4) | 246 / 383 ms | 0.9 / 119 ms | 205 ms | 57.5 MB | 0.03 ms | 843 MB |
| **fjall 3, an LSM tree** | 27 / 48 ms | 0.5 / 10 ms | 80 ms | 4.5 MB | 0.12 ms | 635 MB |

A copy-on-write B-tree rewrites a page for nearly every random key, and its cost doubled from the first 256 blocks to the next.
(redb's p99 for making a block final includes the snapshot, which it wrote in line. That is not its fault.)

**What keeps it small.**

- The index holds 6 bytes of each id and a height, and no value. It only says which blocks *may* hold a transfer, and the block
  itself decides. So the entries of abandoned blocks need no undoing, and those of pruned ones are dropped as compaction meets them.
- Everything costly is written when a block is stored, not when it becomes final.
- A snapshot is written a chunk at a time, on a passing thread. Spreading it over the next blocks' writes would need no thread,
  but would hold the old state for 25 blocks while the new one grew apart from it.
- Bodies and chunks stay out of the trees. There is one worker thread: with two, fjall's first worker keeps passing compactions
  back to the queue while the other is busy.
- Compacting the index after 12 flushes instead of 4 cut the mean CPU over 2,048 blocks from 84 to 72 ms a block (9fb8274).

| Measured | |
|---|---|
| An empty store | 1.2 MB of memory, 0.12 MB of disk (and a sparse 64 MB journal), one thread |
| Memory from block 512 to 2,048, with the ledger's and the benchmark's | 164 to 170 MB |
| Disk | 1.1 MB a block: 24 GB for the day of bodies that a node keeps, and 8.7 TB a year for an archive |
| Disk with 256 bodies kept, from block 512 to 2,048 | 382 to 432 MB |
| The index alone, after 4,800 blocks (58 million ids) | 14 bytes an id, 36 to 57 MB of memory, 59 ms of CPU a block, 0.3 ms a search |

Headers and certificates, which every node keeps for ever, add up on paper to 1.4 kB a slot with 1,200 validators: 11 GB a year.

**What went wrong.**

- fjall takes damage in the middle of its journal for a torn end, and silently drops the rest. Its four trees are flushed at
  different times, so the index could then lack a block that the records have, and a node would deny a payment. Each write now
  leaves the same number in the trees that it touches, and a store whose numbers differ is reported as damaged. This came from
  reading its recovery code: the damage test had passed without it.
- Creating a database takes many steps, so it is made aside and renamed. The kill test kills it at 20 points of that.
  `crates/store/tests/power_cut.sh` runs the same test on an ext4 image that loses its unsynced writes at each kill, and passes.

**Not solved.** A search takes 35 to 100 ms at p99 in this benchmark, where it always comes just as a flush begins. An archive of a
year would have millions of files, and was not tried.
