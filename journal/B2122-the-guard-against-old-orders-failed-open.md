# B2122. The SDK's guard against old orders failed open

**Found by** an independent test of the clients, by a model.

**How it showed.** On a chain that was founded after a fork, a gateway answered the look-up of the account's mark with a 403. `set` allowed orders, and an old one was paid again.

**Cause.** Any `Unavailable` was taken to mean that there is no mark.

**Fix.** Only `not_found` is. Any other ends the call.

**Test.** `B2122` in the SDK's `refusals`. It fails without the fix.
