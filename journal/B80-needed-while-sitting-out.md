# B80. Validators that came to be needed while they sat out stopped finality for up to 57 s

**How it showed.** In three of the six stories of [run 4](109-the-promises-run-by-run.md#run-4-traced) that begin by killing two of seven on links of 1.9 s: 24.0, 26.6 and 56.6 s with nothing final. Two late openings of run 5 were traced to it too.

**Cause.** Validators with no mirror, at a chain's start or after a power cut, sat out nine rounds from the highest that they had heard of. One that resumed a second after the others had heard of their skips,
and so sat out nine rounds more while they made blocks. If others then stopped, it was needed, and each round lasted its whole timer.

**What was not enough.** Asking the others again to skip those rounds took the median from 35 to 25 s, and left 24 of 32 seeds late.

**Fix.** [The entry vote](85-the-entry-vote.md), which has the cost. Such a validator sits out only the round that it finds.

**Test.** `with_operators_validators_that_are_needed_just_after_a_reboot_vote_in_time`, in `lab/tests/lateness.rs`. Six of its eight seeds were late before.

**Found by** the fourth run of the check of the promises.
