# B656. One key that has left, with liars under a third, halts every node

**Open.** Found by an independent review of the code, by a model.

**How it showed.** One founder of four changed its key, and its deposit thawed. Two certificates of epoch 0, which had only that key and one liar in common, then halted all seven nodes.

**Cause.** E13 supposes that old keys and liars must sign a whole quorum. But a lying leader can collect lawful votes of honest validators for a block that lost, and keep them. With 399 liars of 1,200, one old key completes that certificate, however many years later.
Retirement is also worked out anew from the present set's size, so it is undone if the set shrinks. A node that holds such a fork would then halt at its next start.

**Idea, not tried.** Halt on a closed epoch's fork only if the culprits that are still seated or frozen make a third of it, and store that verdict. No count of keys alone can keep the promise.

**Tests.** Two named `known_b656` in `crates/protocol/tests/seats.rs`.
