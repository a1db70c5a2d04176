# B146. A command whose answer was lost sent its transaction twice

**How it showed.** The EVM node mined a transaction, and its answer hung or was cut off. `deploy` created two contracts. `register` and `redeem` succeeded, and reported `TagTaken` and `AlreadyPaid`. The fix for B120 caused it.

**Cause.** A transaction's hash was taken from the node's answer. With none, the used nonce seemed to be another transaction's, and the command began again with the next.

**Fix.** Each offer is signed locally, and its hash is kept before it is sent. An error is final only after three offers in a row have left the node with nothing for that nonce.

**Tests.** The two named B146, in `bridge/test/evm.test.ts`. Both failed before.

**Cost.** A real refusal, such as for lack of funds, is reported 2 s later. If another transaction did use the nonce, the next attempt first waits 15 s for a receipt. A node that shows a receipt later than that can still cause a second attempt.

**Attacked.** An independent tester's hangs and resets held, 6 of 6. But `deploy` failed though its contract was then created, if one read failed meanwhile, or if the provider hid its pool. A failed read of the nonce is now repeated, and an error after an offer names the transactions that may yet be mined. That was not attacked again.

**Found by** an independent attack on the fixes of the bridge and the queue.
