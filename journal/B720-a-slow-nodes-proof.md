# B720. The SDK's feed credited after a slow node had proof of a fork

**Found by** a reading of the journal and the code, by a model.

**How it showed.** A node that took over 0.5 s was not asked for a while, none was waited for beyond half a slot, and one failed request counted as its answer.

**Cause.** See [B260](B260-a-block-after-a-known-fork.md): waiting was thought to let a liar stop the feed.

**Fix.** Each node has 10 s, and a failure is retried three times. [Entry 305](305-how-long-a-feed-waits-for-a-node.md) has the rule and its cost.

**What is left.** **Open:** a node that is silent for a whole turn, or stays unreadable, is gone on without. It cannot be told from a dead one.

**Test.** B720 in `sdk/test/lookout.test.ts`. Seen to fail without the fix. `known_b720` shows the rest.
