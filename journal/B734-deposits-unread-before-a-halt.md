# B734. After a fork, a deposit that the relayer had not read is never listed for a refund

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** The relayer was down while a deposit was made and the chain forked. `refunds` exited 0 without it.

**Cause.** The list comes from the relayer's files and the feed, and halted nodes serve no blocks.

**Fix.** `tessel state --transfers` writes the vault's transfers from a stopped archive's store, up to the successor's block, and `refunds --transfers` lists from those. After a fork, a list from the relayer's files always exits 1.

**What failed.** A halted node refuses single blocks too. Judging by the rounds of the fork's votes whether the relayer was behind still passed a short list, if the fork was found late.

**Test.** B734 in `bridge/test/setbacks.test.ts`, and in `cli/tests/user/founding.rs`.
