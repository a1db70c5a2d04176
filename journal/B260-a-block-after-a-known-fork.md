# B260. The Rust feed yielded blocks after another of its nodes had proof of a fork

**Cause.** It asked its other nodes when it opened a stream, and then once a slot in the background. So up to a slot's deposits could be credited from a branch that was known to be forked.

**Fix.** It asks them after a block has come, and before it yields it. [Entry 117](117-the-defaults-tried-by-a-stranger.md) has the options. A slow node's proof can still come late.

**Test.** `b260_…` in the client's `pace`, which got the second block without the fix.

**Found** in [a trial of the new defaults](117-the-defaults-tried-by-a-stranger.md).
