# B792. One start against another chain wrote a false fork into a Rust cursor

**Found by** an independent test of the clients on a forked chain, by a model, in the SDK.

**How it showed.** Back on its own chain, the feed credited nothing.

**Cause.** A cursor names no chain, and its certificates were believed.

**Fix.** A fork that rests on the cursor's word alone stops that feed, but is saved only if its origin or its certificate is of this chain. Naming the chain in the cursor would have changed the format of both clients.

A cursor at a closing block is no exception. So that [B788](B788-a-fork-at-a-closing-block.md) does not return, such a fork is noted on disk with the cursor's origin. The note stops a later feed once handovers show that origin to be of this chain.

**Left.** Such a fork no longer travels in the cursor, so a program whose notes do not last forgets it. `known_b792` shows that. A cursor that named its chain would mend it.

**Test.** `b792_…` in `client/tests/handovers.rs`.
