# B106. An archive did not find the transfers of some bodies that it had

**How it showed.** In a replica in memory. It had stored twenty blocks that were not final, and a snapshot then passed over them and more. Nobody had ten of the later bodies.
As an archive it served the twenty by height, and for good found none of their transfers by id. By reading, a client was told that history is unavailable, so no answer was wrong.

**Cause.** A block is indexed when it is applied or recovered. An archive recovers every block on its way down, but stops at a gap, and the [sweep](B10-an-archive-passes-over-bodies.md) behind that took a stored body for done.

**Fix.** The write that takes a snapshot notes each stored block that it passes over. A sweep first indexes those, one in each write, which removes the note. Pruning removes it too.

**Test.** `bodies_that_it_had_stored_and_then_passed_over_are_indexed_though_a_gap_lies_above_them`, in `replica/tests/sync/passed.rs`, with power cuts. It failed without the fix.

**Cost.** One more read for each body that is pruned or recovered. A block's ids are hashed on the core thread. A snapshot that an earlier release took has left no notes, so those bodies stay as they were.

**Attacked.** An independent tester had a real follower store some 400 blocks that were not final, pass over most of them by a snapshot, and then become an archive behind a gap.
It found a transfer of each of the 247 bodies that held any. So did three archives that executed those blocks instead, one of which was killed eight times as it returned.

**Found by** an independent attack on the fixes of the store and of starting.
