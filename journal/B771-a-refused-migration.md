# B771. A refused migration had already rewritten the signing record

**Fixed.** Found by a second independent test of the operator's tools, by a model.

Two validators of four lacked room, and were told that nothing was changed. Back on the earlier release they had no record, and the chain stood.

**Cause.** A start opened the record first, and every opening writes it in the newest layout.

**Fix.** Where a store must be migrated, a start only looks at the record, migrates, and then opens it.

**Test.** `b771_a_migration_that_fails_leaves_the_signing_record_as_the_earlier_release_wrote_it`.
