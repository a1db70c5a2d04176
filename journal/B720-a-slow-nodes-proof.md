# B720. The SDK's feed credited after a slow node had proof of a fork

**Found by** a reading of the journal and the code, by a model.

**How it showed.** A node that took over 0.5 s was not asked for a while, none was waited for beyond half a slot, and one failed request counted as its answer.

**Cause.** See [B260](B260-a-block-after-a-known-fork.md): waiting was thought to let a liar stop the feed.

**Fix.** Each node has 10 s, and a failure is retried three times. [Entry 305](305-how-long-a-feed-waits-for-a-node.md) has the rule and its cost.

**What is left.** **Open:** a node that is silent for a whole turn, or stays unreadable, is gone on without. It is named to the program, and is never recorded as having no fork.

**No fix exists.** Take two runs in which node A serves the same blocks, and node B sends the same bytes, or none. In one, B is honest and holds a proof that its link loses or garbles. In the other there is no fork, and B is dead or lying. The client cannot tell them apart. If it credits in the second, as it must for one bad node not to stop all deposits, it credits in the first. The bridge's watchers make the other choice, and one dead node stops them.

**Test.** B720 in `sdk/test/lookout.test.ts`. Seen to fail without the fix. `known_b720` shows the rest.
