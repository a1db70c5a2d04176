# B620. One order that a remote signer refused held up all later ones

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** The second of five orders was over a policy's limit. The last three were never paid, and `cancel` was false.

**Cause.** Signing stopped at its nonce, and each new batch put it first again.

**Fix.** The error goes only to that order's calls. When its batch has expired, it rests for 16 slots, twice as long each time, and then goes last. `cancel` waits for that expiry. Ending the batch early was rejected: a journal cannot tell that it has lost no signing.

**What is left.** Later orders wait for up to 16 slots each time that it is tried.

**Test.** B620 in `sdk/test/orders.test.ts`. Seen to fail without the fix.
