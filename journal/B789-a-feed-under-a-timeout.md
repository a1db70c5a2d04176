# B789. A Rust feed under a timeout stopped in silence

**Found by** an independent test of the clients on a forked chain, by a model.

**How it showed.** With one node paused, `timeout(1 s, feed.next())` in a loop never gave a block. And with several nodes, a stalled chain never gave `Stalled`.

**Cause.** Every wait began anew with each call.

**Fix.** A feed or a watch keeps the call that was dropped, and the next goes on with it. The time without a block is summed over all nodes.

**Test.** `b789_…` in `client/tests/pace.rs`.
