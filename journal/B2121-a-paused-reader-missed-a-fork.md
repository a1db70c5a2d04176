# B2121. A pause of the reader made its feed credit a deposit after a fork

**Found by** an independent test of the clients, by a model.

**How it showed.** The SDK's example was stopped for 12 s while it had a question open at an honest node that held proof of a fork. It then credited a later deposit. A Python program did so with no fault at all, by resting for 5 s after a short timeout.

**Cause.** A node's turn ran by the wall clock, also while the client was not listening. So the node counted as silent, and no block waited for it.

**Fix.** A turn is counted in short ticks, and a tick that is late counts for little more than one that is not.

**Test.** `B2121` in the SDK's `lookout`, and `b2121_…` in the Rust client's. Each fails without the fix.
