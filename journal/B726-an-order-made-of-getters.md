# B726. `verifyReceipt` checked nothing if the order's fields were getters

**Found by** a reading of the journal and the code, by a model, and then shown by an independent test of the clients across real forks, by a model.

**How it showed.** A receipt for 1 passed for an order of 500 whose fields were getters or inherited. So it did for a promise, and for `undefined`.

**Cause.** Only own, enumerable fields were read.

**Fix.** Each of the four names is looked up. An argument that has none throws `TypeError`, unless it is a plain `{}`.

**Test.** B726 in `sdk/test/guards.test.ts`. Seen to fail without the fix.
