# B149. `cancel` just before `pay` threw, and the order was paid

**How it showed.** The guide says to call the two together for an order that the journal lacks. With `cancel` first it threw "there is no order", and `pay` went on.

**Cause.** `cancel` looked at the books before `pay` had its turn to save the order.

**Fix.** If the order is unknown, `cancel` lets the writes that are waiting go first, and looks again.

**Test.** The one named B149, in `sdk/test/withdrawals.test.ts`. It failed before.

**Cost.** One more read of the journal for an unknown order.

**Attacked.** In an independent tester's 800 random mixes of `pay` and `cancel`, every answer agreed with the chain.

**Found by** an independent attack on the fixes of the bridge and the queue.
