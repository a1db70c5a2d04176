# B682. Cancelling a transfer that has waited four slots often fails

**Fixed.** Found by an independent test of the transfer's path under stress, by a model.

**How it showed.** Forty payments waited behind a missing nonce for 22 s, and were cancelled with ten times the fee. That nonce came 3 s later. In three runs, 11 to 16 of them were paid. No nonce was paid twice, and no answer was false.

**Cause.** Their sender counts as idle, so the rival is not forwarded to later leaders. Those that were sent the original still hold it.

**Fix.** A transfer rests only once it has itself been in the pool for four slots, however long its sender has been idle. While two rivals wait for an earlier nonce, only the one with the higher fee is forwarded.
In the same run none of the forty was paid, through a follower or through a validator.

**Rejected.** Ending the whole sender's idleness, by which one rival would have all its parked transfers forwarded again.

A cancellation that is sent to another node than its original still races it, as the manual says.

**Test.** `b682_…` in `crates/ledger/tests/ledger/forwarding.rs`.
