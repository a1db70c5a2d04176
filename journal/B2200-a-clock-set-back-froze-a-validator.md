# B2200. A validator whose clock was put right stood still for the size of the step

**Found by** an independent test of the core with wrong clocks, by a model.

**How it showed.** A validator's clock was set back while it lacked a cited batch. It never asked for that block's body, and voted for nothing, for as long as the step was. If it was needed, the chain stopped.

**Cause.** Its 0.8 s of patience for the batch ended at a time of the clock. Only catching up and serving were told of a jump.

**Fix.** After a jump, no outline has more than 0.8 s left. The same form of deadline is in the repair of pushed bodies and in an incumbent's debts. The body is fetched whatever those do, and they were left.

**Test.** `b2200_…` in `crates/replica/tests/cluster/lagging.rs`. It fails without the fix.
