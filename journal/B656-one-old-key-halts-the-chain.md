# B656. One key that has left, with liars under a third, halts every node

**Fixed in part.** Found by an independent review of the code, by a model.

**How it showed.** One founder of four changed its key, and its deposit thawed. Two certificates of epoch 0, which had only that key and one liar in common, then halted all seven nodes.

**Cause.** E13 supposed that old keys and liars must sign a whole quorum. But a lying leader can collect lawful votes of honest validators for a block that lost, and keep them. With 399 liars of 1,200, one old key completes that certificate, however many years later.
The verdict was also worked out anew from the present set's size, so it was undone if the set shrank.

**Fix.** [Entry 345](345-spent-forks.md) counts the culprits that still sit. The fork is spent for good once they have been under a third for 31 epochs.

**Left.** Within those 31 epochs they can still halt the chain. That entry proves that a rule which prevented it would let a real fork go on.

**Tests.** Two named `b656_…`, and `known_b656_…`, in `crates/protocol/tests/seats.rs`. `cargo xtask spec B656` shows what is left too.
