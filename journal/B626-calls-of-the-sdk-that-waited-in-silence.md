# B626. Calls of the SDK waited in silence

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** An order whose opening fee had risen past `maxFee` was never reported while others were paid. `sendAll` told nobody that every node refused a transfer.

**Cause.** Any progress cleared the alarm, and a batch's refusals were ignored.

**Fix.** Such orders are reported by their ids, as `untaken`. A turn that leaves a transfer unpaid goes to `onTrouble` with the node's code.

**What is left.** `send` still waits, and says why, if its rival was paid in an epoch whose keys are retired. Those keys could forge that proof.

**Test.** B626 in `orders.test.ts` and `guards.test.ts` of `sdk/test`. Seen to fail without the fix.
