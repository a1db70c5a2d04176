# B13. The engine's worker deadlocked in silence, and memory grew without bound

**How it showed.** After a busy spell during a catch-up, a node never flushed again (`blackbox/disk/stuck_engine.py`).

**Cause.** Each write to a full memtable puts a message on the worker's queue, which holds 1,000. The worker makes a blocking send to that queue itself.

**Fix.** Once 50 writes have found a tree's memtable full, the next waits for the worker, and fails if that has died. So the queue stays far from full, and memory is bounded too.

**Test.** `the_engine_goes_on_flushing_after_a_busy_spell`, in the store's `strain`, holds the worker in a sync and counts the writes that get through.

**Cost.** During a long compaction, writes may wait. A node that is level needs about 20 s to make 50.

**Attacked.** An independent attack found that **the fix hung a node after a plain kill.** If the kill came between a large snapshot and its flush, the start found that memtable full.
fjall asks for a flush only on a write to that tree, but writes to any tree counted. So the 51st waited for good, with `/health` at 200, and a restart changed nothing.
`blackbox/disk/kill_before_flush.py` showed it on a real node, which stopped after 24 blocks. Now only writes to a tree count for it, and each of those has asked.
The test is `a_start_that_finds_a_memtable_full_...`, in `strain`.

**Found by** the audit of the disk, at 1f00fe2.
