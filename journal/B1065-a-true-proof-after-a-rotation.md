# B1065. Just after a rotation, a true balance was called false

**Fixed.** Found by an independent test of the core, by a model.

**How it showed.** One of three validators rotated its key, which retires the epoch. Until the next had a final block, `tessel validator leave` said that an honest node's proof was false.

**Cause.** The Rust client refused every balance from a retired epoch, though the latest state was still that of the block that closed it.

**Fix.** That block counts, since the verified handover names it by its hash.

A second independent test, by a model, showed that the SDK still refused that block, and it did so in a proof of expiry too. Both now go through one check with the same exception. The pages, statements and the bridge have no such check of their own.

**Test.** `b1065_` in the client's `handovers`, and `B1065` in the SDK's.
