# B655. On a chain that has grown, under a third can halt everyone

**Open.** Found by an independent test of epochs and seats, by a model.

**How it showed.** A chain of three grew to seven. Two founders then signed a second epoch 0, and its evidence halted the five honest validators for good. Three of four founders could do the same to 1,200.

**Cause.** `Chain::is_retired` retires no epoch whose keys all still sit, though the liars that today's set must bear may be a whole quorum of it.

**Idea, not tried.** Drop that condition, in the node, both clients and the bridge. It is a change of rule E13, as are the remedies for [B656](B656-one-old-key-halts-the-chain.md) and [B814](B814-a-fork-that-is-found-too-late.md).

**Test.** `known_b655` in `crates/protocol/tests/seats.rs`.
