# B923. One bad sector kept the eras from moving off a failing disk

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** Every start failed with an error that named only the new disk.

**Cause.** The move gave up at the first read that failed.

**Fix.** It copies what cannot be read as zeros, and the node fetches those bodies again. The old folder then stays, since it may yet give the last copy, and the log names it.

**Test.** `b923_a_move_that_cannot_read_everything_goes_through_and_leaves_the_old_folder`.
