# B633. An archive forgot part of a loss, and said that it was whole

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** One file of an era was deleted. The archive fetched part of it, and then gave `history_start` 1 while up to 1,190 bodies were missing.

**Cause.** A write copied the lost heights into its frame. After the sync that copy replaced the list in memory, so what readers had added meanwhile counted as held.

**Fix.** Only a start or a fold takes the list from a frame. A store that was harmed finds the missing files by its survey: see [310](310-one-record-of-what-is-held.md).

**Tests.** `b633_a_loss_that_is_found_during_a_write_is_not_forgotten`, seen to fail without the fix, and `b633_a_store_that_has_forgotten_a_loss_finds_it_though_nobody_reads_those_blocks`.
