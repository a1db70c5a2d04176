# B974. Clients refused true proofs from retired epochs for good

**Found by** an independent test of the clients, by a model.

**How it showed.** A transfer that was valid for 30 days was paid, and two of four keys then rotated. `tessel receipt` and `transfer submit` called its receipt false. The SDK's `send` never ended for a transfer whose rival had been paid before the rotation.

**Cause.** Keys that have left must not settle a transfer that is being sent now, so such proofs were refused by their epoch alone. But a node has no other proof to give.

**Fix.** Such a block counts if it is of the past that the handovers vouch for. The client follows the hashes back from the epoch's closing block. At first the word of several nodes would do too, which was [B1110](B1110-liars-that-vouch-for-each-other.md).

It is not enough that today's keys prove the nonce used. Retired keys could then forge a rival for the very transfer that used it, and its payer would pay again.

**Cost.** Such a proof takes up to its epoch's headers, once for each client.

**Test.** `b974_…` in `client/tests/handovers.rs`, and B974 in `sdk/test/handovers.test.ts`. Seen to fail without the fix.
