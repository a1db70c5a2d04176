# B643. A failed move of the eras spoilt later backups

**Fixed.** Found by an independent test of the operator's tools, by a model.

After a move to a disk that was too small, no restored backup started with `eras` set.

**Cause.** The link `eras.next` stayed, and `cp -RL` made a folder of it, which the next move could not remove.

**Fix.** A move that fails removes its copy, and so does every start. A move always began its copy anew, so nothing is lost by that.

**Test.** `b643_a_move_that_fails_leaves_nothing_and_what_an_earlier_one_left_spoils_no_backup`.
