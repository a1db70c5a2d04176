# B778. A backup whose log was cut short was listed as sound

**Fixed.** Found by an independent test of the fixes to the operator's tools, by a model.

It had 31 blocks of 102, and `history list` gave no warning.

**Cause.** A log that just ends looks like an older store, and the list did not ask how far the node had come.

**Fix.** It warns if `data/confirmed` has a later height, and the runbook backs that file up with the store.

**Left.** Without that file, only the height that the list prints shows it.

**Test.** `b778_a_backup_whose_log_was_cut_short_is_not_sound`.
