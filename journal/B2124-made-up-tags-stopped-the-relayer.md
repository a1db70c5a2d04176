# B2124. Deposits with made-up tags stopped the relayer

**Found by** an independent test of the clients, by a model.

**How it showed.** With `EVM_RPC` 50 ms away, a true deposit behind 1,000 such was not minted in 60 s.

**Cause.** Each tag was looked up by itself, one after another, up to three times.

**Fix.** 32 are looked up at once, and each tag once for all its deposits. The requests are still as many, so `--least` is what makes a flood dear.

**Test.** `B2124` in the bridge's `delays`. It fails without the fix.
