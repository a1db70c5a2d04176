# B665. A change to longer epochs frees a deposit early

**Open.** Found by an independent test of epochs and seats, by a model.

**How it showed.** `withdraw` paid two or three epochs after the key had left, where 31 are promised. The key stops answering for its offences at the same time.

**Cause.** A departure fixes the slot at which its deposit thaws, by the length that epochs had then. So the time is kept, and the count is not.

**Idea, not tried.** Demand both. That changes which blocks are valid, so it needs a new version of the rules.

**Test.** `known_b665` in `crates/protocol/tests/seats.rs`.
