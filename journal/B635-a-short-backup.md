# B635. A backup that lacked a file passed the runbook's test

**Fixed.** Found by an independent test of the operator's tools, by a model.

With the file of all 5,000 transfers gone, `history list` claimed every height, and `history_start` stayed 1.

**Cause.** A start looked only for eras' folders. Their files were looked for only when a validator asked.

**Fix.** `history list` reads every header and body, and the state, and warns of what fails. On an archive that takes hours, so `--quick` only measures the files. After each start a thread does both, in a fiftieth of its time. The runbook's test is now the list.

**Left.** The list exits 0 with a warning, since it has done its job. A script reads `is_sound` in its JSON.

**Test.** `b635_b641_a_body_that_has_rotted_or_gone_is_not_listed_and_keeps_no_other_from_being_exported`.
