# B880. A Rust feed or watch missed a branch that ended below its start

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** An honest node stood at height 5 of one branch. A feed that resumed at height 14 of the other credited 900,000.

**Cause.** A node that was behind was compared only with blocks that this process had passed.

**Fix.** The client follows the hashes back to that node's height, and leaves a server that does not show them. Beyond 20,000 blocks it takes the server's word, or a node that is catching up would cost it every header.

**Left.** A server can lie beyond those blocks. The SDK takes its word for any block before the feed's start, which `known_b880` in `sdk/test/forks.test.ts` shows.

**Test.** `b880_…` in `node/tests/api/branches.rs`.
