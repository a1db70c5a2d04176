# B734. After a fork, a deposit that the relayer had not read is never listed for a refund

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** The relayer was down while a deposit was made and the chain forked. `refunds` exited 0 without it.

**Cause.** The list comes from the relayer's files and the feed, and halted nodes serve no blocks.

**Fix.** In part. If the fork's votes build on blocks after the relayer's cursor, `refunds` prints what it has and exits 1. Reading the blocks one by one was built and removed, since a halted node refuses those too.

**What is left.** **Open:** such deposits must be found from the vault's balances. So must those that a successor keeps from after the fork, on a branch that the relayer did not read. Listing them needs a command that reads a stopped node's store.

**Test.** `known_b734` in `bridge/test/setbacks.test.ts`.
