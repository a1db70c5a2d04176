# B145. A relayer replaced its own pending payment, and that deposit was never minted

**How it showed.** With a block every 12 s, and deposits of 500 and 7. The relayer was killed while its first `pay` was in the pool, or lost the answer to it. Only 7 were minted, and nothing was logged.
If it was killed during an `accept`, its next run ended with "reverted". The fix for [B120](B120-one-lost-transaction-stopped-the-watcher.md) caused both.

**Cause.** A transaction took its nonce from the latest block, and had its trial on top of the pool. So the trial said `AlreadyPaid` because of the very transaction that the next one would replace.

**Fix.** `bridge/src/evm.ts` now lets only blocks say what has happened. Each attempt reads the nonce, has one trial at the latest block, offers until a block has used that nonce, and then looks for its own receipt.
The pool is asked only whether it is worth waiting.

**Test.** The one named B145, in `bridge/test/evm.test.ts`. It failed before. No EVM node but anvil was tried.

**Cost.** A delay counts as over only once a block says so, which is one block later, and on an idle test chain takes a block mined by hand. Two relayers more often both pay gas for one deposit.
The EVM node must accept a block's name in `eth_estimateGas`.

**Attacked.** An independent tester's reruns held, 8 of 8. With three relayers, kills, and lost and late offers, all 108 deposits were minted once. Only anvil was tried.

**Found by** an independent attack on the fixes of the bridge and the queue.
