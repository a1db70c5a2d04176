# B14. A reader saw half a write, and called a sound store damaged

**How it showed.** `Store::final_header` gave `header ... is missing` while headers were being anchored.

**Cause.** A flush that ends during a commit raises fjall's visible sequence number past that commit, so a new snapshot showed its keys one by one.

**Fix.** Readers share one snapshot, which the writer takes after each write is confirmed.

**Test.** `a_reader_does_not_take_a_write_under_way_for_damage`, in the store's `strain`. The bug was a race, so the test may miss it on one core.

**Cost.** None that was measured.

**Attacked.** An independent attack read the shared snapshot against fjall's flushes and its collection of old versions, and found nothing.

**Found by** the audit of the disk, at 1f00fe2.
