# B744. A validator that was fetching its eras again denied their transfers

**Fixed.** Found by the black box's `kept_history`, with seed 316120.

**Seen.** A paid transfer was once `not_found` at a validator whose statuses claimed its block. That record is gone, and a second run of the old program broke no check. But it had 12 such answers, all within two seconds after a validator with an empty disk had taken a snapshot. Its status says 1 before the snapshot, and falls again as the bodies come. So the check fails only if no status is sampled in between, which is very probably what happened.

**Cause.** Only an archive said `busy` while it filled a gap.

**Fix.** Any node does, for the eras that it keeps.

**Left.** Recent blocks of eras that it does not keep: [B748](B748-the-window-after-a-snapshot.md).

**Tests.** `b744_a_validator_is_not_sure_of_a_search_until_it_has_the_eras_that_it_keeps`, seen to fail without the fix.
