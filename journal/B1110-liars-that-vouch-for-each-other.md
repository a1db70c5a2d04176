# B1110. A liar that was listed twice could settle a transfer with retired keys

**Found by** a model that read the fix of [B974](B974-true-proofs-of-retired-epochs.md).

**How it showed.** A client knew that most of an epoch's keys had left, as from its cursor. Its two nodes both lied, or were one liar under two names. It took their forged rival for a transfer that it was sending, so its user would have paid again. With that liar listed once, it refused.

The SDK also took a forged receipt for such a transfer from a single node, if a rival had used the nonce.

**Cause.** With several nodes, a block counted if all of them said that they had it. That is sound only if one is honest. An honest node never says so of a forged block, so liars beside one gained nothing.

**Fix.** A block of retired keys settles a transfer that outlived them only if hashes lead to it from the handovers, with any number of nodes. The SDK demands that of every rival of a retired epoch.

**Cost.** Such a proof takes up to its epoch's headers, once for each client, with several nodes too.

**Test.** `b1110_…` in `client/tests/handovers.rs`, and B1110 in `sdk/test/handovers.test.ts`. Seen to fail without the fix.
