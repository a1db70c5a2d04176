# B2016. The SDK waited for an order that had expired

**Found by** an independent test of the clients, by a model.

**How it showed.** `client.send` of an expired order went on until its signal ended it.

**Cause.** It asked for a proof of failure, which an order never has.

**Fix.** Once a node says so and the clock agrees, every node gets one more turn to show a payment. The call then throws `Unavailable`, with the code `expired`, and says to sign again with the same number.

**Test.** `B2016` in the SDK's `refusals`. It fails without the fix.
