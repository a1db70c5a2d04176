# B186. The store's writer slept for good once compaction fell behind

**How it showed.** With 6,000 padded index keys a write, the 619th write never returned, and nor did the first after each start. `/health` stayed a 200. All nodes index the same blocks, so all would have stopped at about one time.

**Cause.** fjall takes one step of compaction for each flush, which is too little for a deep tree. At 30 runs in level 0 it puts the writer to sleep. Then nothing is flushed, so nothing is compacted.

**Fix.** At first, in 141fb9c1, the writer took compaction steps itself from 20 runs on. The stuck store then took 1,500 more writes in 140 s. Then [the index](92-an-index-of-sorted-runs.md) left the write path, and fjall the store.
A stuck store [migrates](93-migrating-without-parsing.md) like any other. `/health` fails with `write_overdue` while a write has taken over 60 s, whatever the cause. A shorter limit could have a supervisor kill a node that is saving a whole state.

**Tests.** `a_disk_that_hangs_holds_up_no_block_and_takes_no_more_memory` in the index, and those named B186 in the migration and in the API's `history`. The index's benchmark wrote two billion entries.

**Found by** a review of the design.
