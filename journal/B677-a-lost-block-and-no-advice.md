# B677. A stall on a lost block gave no sign of what to do

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** All validators had lost their stores, and one was given a follower's. In 4 tries of 63 the chain still stood, and no validator said why.

**Cause.** The follower had the last block's certificate and not its body. The validators had voted to keep that block, and so may not pass over it. The status judged a store by its certificates alone.

**Fix.** After five slots of a stall, a validator whose head is below its last keep vote, and which has nothing to execute, says that it lacks that block. The runbook's steps for a lost store cover it.
The stall itself is right: the block may have been final, so only operators may give it up.

**Test.** `b677_` in `crates/replica/tests/cluster/lost_blocks.rs`.
