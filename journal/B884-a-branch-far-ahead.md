# B884. A Rust feed or watch missed a branch that was over 256 blocks ahead

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** It credited a private branch that had missed nine rounds, beside an honest node 280 blocks ahead.

**Cause.** That node's page of headers began above the feed's height, which passed for agreement.

**Fix.** A height that the page lacks counts as disputed, and the node is asked for that block.

**Test.** `b884_…` in `node/tests/api/branches.rs`.
