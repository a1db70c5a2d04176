# B651. A checkpoint of another branch was ignored

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A follower with a store of epoch 0 was given a checkpoint of one branch of a fork in epoch 2, and an upstream on the other. It passed the checkpoint's height, and gave ten receipts of the wrong branch.

**Cause.** The checkpoint was compared once, at the start, and only with the epoch that the store was in.

**Fix.** The node keeps the checkpoint until its final blocks reach it (`chain/trusted.rs`). It takes its certificates on entering each epoch, refuses a handover that contradicts it, and answers clients `catching_up`. Comparing alone was not enough: a branch that closes the epoch before the checkpoint's round conflicts with none of its certificates. The cost is that such a node serves no old receipts meanwhile.

**Left.** A validator whose store has already closed an epoch on the other branch confirms nothing, but votes there until it finds the evidence.

**Test.** `b651_…` in `node/tests/seats/evidence.rs`.
