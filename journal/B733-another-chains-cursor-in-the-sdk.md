# B733. One start against another network wrote a false fork into the SDK's cursor

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** Back on its own chain the feed credited nothing, and said that the chain had forked.

**Cause.** A cursor names no chain, and its side of a fork was believed.

**Fix.** A fork that rests on the cursor is saved only as a [doubt](365-a-fork-that-rests-on-a-cursor.md), which no feed of another chain heeds. The feed credits nothing, and says that the cursor is another chain's or the chain has forked. Adding the chain's id was rejected, since saved cursors lack it.

**What is left.** A cursor that already has such a mark needs its `forks` removed by hand.

**Test.** B733 in `sdk/test/handovers.test.ts`. Seen to fail without the fix.
