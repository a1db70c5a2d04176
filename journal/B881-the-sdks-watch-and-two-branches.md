# B881. The SDK's watch compared no branches

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** With an honest node of each side listed, it yielded a deposit that only one side had.

**Cause.** Only the feed kept a branch to compare.

**Fix.** A watch compares the block that closes each statement.

**Test.** B881 in `sdk/test/forks.test.ts`.
