# B776. A founder's `init` that failed halfway could not be run again

**Fixed.** Found by a second independent test of the operator's tools, by a model.

It failed on a full disk, and the second run refused the config that the first had left. With two founders of four started so, the chain never began.

**Cause.** The config was written before the signing record.

**Fix.** It is written last. That alone was not enough, since the record then took the last room, and half of one counts as a lost one. So a first record that could not be written is removed.

**Test.** `b776_an_init_that_could_not_write_the_record_can_be_run_again`.
