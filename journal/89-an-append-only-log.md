# An append-only log in place of a database

**The problem.** Ten bugs (B6, B12, B13, B14, B16, B75, B86, B87, B105, and the stall of the index) had one cause: data that is written once lived in an engine that is built to rewrite it.
About 400 lines parsed that engine's private files to find out what it would do with them. Each body was written to the journal, again to a file of blobs, and then moved by compactions, so a transfer of 90 bytes cost about 320.

**What was built** is in [docs/storage.md](../docs/storage.md). The trial of libraries, and the index, have their own entries.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where does a body go first? | Straight to its era's file, with the certificates in a journal: two files and two syncs, which can disagree after a power cut. Or all in one frame | One frame. A write is atomic because it has one head |
| Then how is it not written twice? | Keep segments for ever, and point into them: pruning an era then frees nothing while one body of another is in the segment. Copy bodies out: 92 more bytes a transfer. Or end a segment with its era, and hard-link it | Link it if four fifths of it are one era's bodies, and otherwise copy. One rule covers a busy chain (linked), an idle one (the records are dropped), backfill of several eras at once (copied), and eras on another disk (the link fails, so it is copied) |
| What does the fold work from? | A copy of the maps in memory, taken by the writer. Or the manifest and the segment, read again | The files. With copies, a second fold that was queued held places in a segment that the first had removed. Reading again costs 2 MB, takes nothing from the writer, and is the code that a start runs |
| What becomes of a torn end? | Cut it off, as before. Or begin a new segment, whose name says where the last one ends | A new segment. No start destroys anything, and `torn-write` is gone |
| How is rot told from a torn end? | By `confirmed` alone, since a body can imitate a frame (B12). Or also by a later frame, if heads have a secret seed | Both. Before, rot in the write after the noted one passed for torn, whatever followed it |
| Is a body that cannot be read written off? | In the log. Or only in memory | In memory. A disk may fail for a minute, and the body may be the last copy. The price is that after a restart a rotten body counts as held until it is read again. A missing era is noticed at the start |
| How are the eras moved? | A setting, and code that moves files when it changes. Or a symbolic link | The link. A dangling one stops the start, so an unmounted disk is not taken for an empty one |

**A write that votes wait for** takes the writer's lock, one append, one sync, and an unsynced page of `confirmed`. Other threads take that lock only for the small frame that makes a snapshot count.
They sync their own files each megabyte, so that ext4 never has much to flush before the log's sync. `no_write_waits_for_a_fold_a_snapshot_or_the_index` freezes every other file while 400 blocks are written.
Nothing slows the writer if folds fall behind: the log and the memory then grow. One write does wait for a state, that of `SkipTo`, since nothing else leads to it.

## Figures

FIGURES

## Faults

`tests/campaigns.rs` runs the production code, with its guards, on a disk in memory. That disk drops, keeps or tears by sector whatever was not synced, forgets unsynced names, and after a failed sync shows pages that it will never save.
A script of 107 batches has abandoned blocks, a skip, pruning, recovery, footholds and a fork. Beside it is a plain account of what must be held after each.

- **Failed calls.** With 300 seeds there were 3,609 power cuts, 3,559 kills, 3,696 full disks and 3,434 single EIOs, each at a random call, those of starts, folds and snapshots included. Half of the seeds had the real threads, and a reader.
  After each, the store opened with no operator, had every confirmed batch and at most one more, and gave no wrong answer. That took 199 s on the busy machine, so CI runs 32 seeds.
- **5,000 flipped bits,** each in a file drawn evenly. None was believed, none passed for a torn write, and no fork was forgotten. The script is too short for the index to write a file, so that has its own tests.

| File | Whole | Mended by fetching one body | Refused, with the cause |
|---|---|---|---|
| `confirmed`, `evidence` | 484 | | |
| Eras | 4 | 1,515 | 11 |
| The log | 2 | 13 | 410 |
| The manifest | | | 410 |
| Packs | | | 742 |
| Snapshots | 693 | | 716 |

MUTANTS

**Not solved.** A wrong bit in a pack, the manifest, or a layer that both snapshots share still means moving the whole store aside, and a keeper then fetches its eras again. Fetching one page of headers from peers would need a request of its own.
The campaigns run in memory. On real files there are the kill test, the test of damage to each file, and `power_cut.sh`, which needs root and was not run again.
