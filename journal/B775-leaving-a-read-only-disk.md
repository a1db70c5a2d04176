# B775. Moving the eras off a read-only disk left a node that did not start

**Fixed.** Found by a second independent test of the operator's tools, by a model.

The copy was whole, but every start failed with "Read-only file system".

**Cause.** A move counted as finished only once the old folder was removed.

**Fix.** It warns, names the folder, and goes on.

**Test.** `b775_an_old_folder_that_cannot_be_read_or_removed_holds_up_no_start`.
