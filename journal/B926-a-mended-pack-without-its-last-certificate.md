# B926. A node that had mended a lost pack could lead nobody past that handover

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** In four runs of four, a validator with an empty store stopped just short of the closing block, and a chain of two stood.

**Cause.** The hole was filled with only some finalize certificates, and a block of the next epoch was taken to cover the closing one.

**Fix.** Only a block of the same epoch covers another. A store also gives the certificates in its handovers, which mends those that are harmed already.

**Test.** `lose_and_mend` in `crates/node/tests/last_copies.rs` asks for that certificate.
