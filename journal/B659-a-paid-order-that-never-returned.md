# B659. An order was paid, and `pay` never returned

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** Finalize votes were lost for ten seconds while an epoch closed. `pay` hung for good, and so did a relayer.

**Cause.** Journals hold long proofs without their descendants. These ended in trailing headers, which no route serves.

**Fix.** `Client.whole` fetches the final headers up to the closing block, and takes the trailing ones and their certificate from the epoch's handover. That needs no body, and mends what is already saved. Saving such proofs whole was rejected, since each of thousands of orders would hold the run (B36).

**Test.** B659 in `sdk/test/handovers.test.ts`. Seen to fail without the fix.
