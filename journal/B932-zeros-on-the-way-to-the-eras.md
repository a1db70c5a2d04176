# B932. A read that failed for a moment put zeros on the disk of eras

**Fixed.** Found by an independent test of the fix for [B253](B253-a-hung-disk-of-eras.md), by a model.

**Seen.** In two runs of two, the sound original was removed two snapshots later, and the bodies were lost.

**Cause.** The copy from `outgoing` took any page that it could not read for a bad sector.

**Fix.** Such a file is not copied. It stays on the store's disk, is read from there, and is tried again after each fold.

**Test.** `b932_reads_that_fail_on_the_way_to_the_disk_of_eras_cost_no_body`.
