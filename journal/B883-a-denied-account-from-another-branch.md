# B883. A Rust watch took a new address's payments from any node's branch

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** The address was paid only on the second node's branch. The watch printed that, and went on there.

**Cause.** Balances that made up for a denied account were matched by their height alone.

**Fix.** They must be of the same block. Each such inquiry also compares the branches.

**Test.** `b883_…` in `node/tests/api/branches.rs`.
