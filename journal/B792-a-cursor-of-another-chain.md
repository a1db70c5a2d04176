# B792. One start against another chain wrote a false fork into a Rust cursor

**Found by** an independent test of the clients on a forked chain, by a model, in the SDK.

**How it showed.** Back on its own chain, the feed credited nothing.

**Cause.** A cursor names no chain, and its certificates were believed.

**Fix.** A fork that rests on the cursor's word is saved in it as a [doubt](365-a-fork-that-rests-on-a-cursor.md), which names the chain on which it was seen. A feed of any other chain drops it.

The first fix left such a fork out of the cursor, and only noted it on disk. A program whose notes did not last then forgot a true fork, if its cursor was at or past a handover that none of its nodes had.

**Test.** `b792_…` in `client/tests/handovers.rs`, and B792 in `sdk/test/handovers.test.ts`. Seen to fail without the fix.
