# B903. Endless epochs froze a deposit without end

**Fixed.** Found by an independent test of the fix for [B665](B665-longer-epochs-free-a-deposit.md), by a model.

**How it showed.** After a vote for `epoch_slots` of 0, `withdraw` waited for an epoch that never came, and the status named a slot that had passed.

**Cause.** Version 7 counts handovers, and none then comes by time.

**Fix.** Version 7 refuses that change, also as the way to it from version 6, and the status names the epoch too. Paying by time alone would have broken P237.

**Test.** `b903_…` in `protocol/tests/changes.rs`, seen to fail without the fix.
