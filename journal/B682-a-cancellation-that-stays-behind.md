# B682. Cancelling a transfer that has waited four slots often fails

**Open.** Found by an independent test of the transfer's path under stress, by a model.

**How it showed.** Forty payments waited behind a missing nonce for 22 s, and were cancelled with ten times the fee. That nonce came 3 s later. In three runs, 11 to 16 of them were paid. No nonce was paid twice, and no answer was false.

**Cause.** Their sender counts as idle, so the rival is not forwarded to later leaders. Those that were sent the original still hold it.

**Idea, not tried.** End a sender's idleness when a client's transfer outbids a rival.

**Test.** `known_b682` in `crates/ledger/tests/ledger/forwarding.rs`.
