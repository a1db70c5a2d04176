# B2016. An expired order was waited for, with wrong advice

**Found by** an independent test of the clients, by a model.

**How it showed.** `transfer submit` of an expired order used up its `--timeout`, and then advised submitting the same file again.

**Cause.** The client asked for a proof of failure, which an order never has, and took the answer for that of a node that lags.

**Fix.** The Rust client ends once its nodes have called an order expired. The command advises building it again with the same number.

**Test.** `b2016_…` in the command line's `orders`. It fails without the fix.
