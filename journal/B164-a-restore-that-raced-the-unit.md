# B164. Under the unit, restoring an archive's store by the guide restored nothing

**How it showed.** The operator moved a damaged store aside, and the unit started a node within 5 s. The backup was then copied *into* the new store's folder. The archive ran, and all looked well, but its history began at 257. 2 runs of 2. The backup was not harmed.

**Cause.** Neither the guides nor the error said to stop the unit, and the error did not mention an archive's backup.

**Fix.** They do, and the guide ends with a look at `history_start`.

**Test.** `the_guide_stops_the_unit_before_a_store_is_replaced_...`, in the CLI's `founding`, reads the guide. With the unit stopped, the tester's archive had every block.

**Cost.** None.

**Attacked.** An independent tester followed the new steps once, with a loop in place of the unit, and they held.

**Found by** an independent tester of the operator's tools.
