# B16. Pruned bodies took up to five times the documented room

**How it showed.** With one day kept and up to about a thousand senders in a block, the bodies on disk grew for four days.

**Cause.** Values under 1 kB, such as those blocks' nonces, stayed in the tree of bodies. That then grew a second level, and tombstones waited above it without meeting their bodies.

**Fix.** Values of 32 bytes or more stay out of the tree. In the test, the bodies then stay under twice the kept bytes.

**Test.** `pruning_gives_the_disk_back`, in the store's `strain`.

**Older stores.** fjall keeps the options that a tree was created with, and has no call to change them. So in a store from an earlier release, `reclaiming.rs` compacts the tree of bodies whole, on a thread, each
time that an eighth of its entries have been removed. No file is converted or moved, and the result takes its place in one step, as any compaction's does. `so_does_a_store_from_an_earlier_release` was the expected failure.
A process that wrote and pruned such a store was killed 120 times, 73 of them during that compaction, and each start found exactly the bodies that it had to. No power was cut.

**Cost.** One more read for a block's nonces. An older store that prunes rewrites up to 1 kB for each kept block, about six times in the time that it keeps them.

**Attacked.** An independent attack ran both tests three times on one busy core, and they gave the same result each time.

A second attack failed each of the first 24 syncs of that thread in turn: tables, folders, lists and `current`. Each time a later write failed, and the next start found exactly the bodies that it had to.
By a reading of lsm-tree, one window is left. If a sync fails just after `current` has been renamed, a flush that ends before the node does writes the same list anew. If that fails too, or the node is killed in it, the next start
calls the store damaged. That was not reproduced. Still no power was cut.

**Found by** the audit of the disk, at 1f00fe2.
