# B722. A mint that the EVM chain dropped was not repeated

**Found by** a reading of the journal and the code, by a model.

**How it showed.** The guide told owners to `redeem` by hand after a reorganization.

**Cause.** The relayer forgot a deposit at its first receipt.

**Fix.** It keeps each mint in its file until a finalized block has it, and looks every 2 s for a reorganization. Dropped mints wait again, and all waiting blocks are shown again at once, so that their delays run together.

**What is left.** On an EVM chain with no finalized block the file grows. Deposits with no tag or a mistyped one still depend on the vault's holder for a refund.

**Test.** B722 in `bridge/test/setbacks.test.ts`. Seen to fail without the fix.
