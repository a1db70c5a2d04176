# B725. `pay` and `cancel` ignored their signal while the journal hung

**Found by** a reading of the journal and the code, by a model.

**How it showed.** With a database that did not answer, they never ended.

**Cause.** Only the waits for the chain took the signal.

**Fix.** They wait for the journal for 3 s more, and then throw. The grace keeps what callers have had so far: an aborted `pay` has normally saved its order.

**What is left.** `recover`, `skip` and `reconcile` still wait for the journal.

**Test.** B725 in `sdk/test/orders.test.ts`. Seen to fail without the fix.
