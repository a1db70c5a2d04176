# B655. On a chain that had grown, under a third could halt everyone

**Fixed.** Found by an independent test of epochs and seats, by a model.

**How it showed.** A chain of three grew to seven. Two founders then signed a second epoch 0, and its evidence halted the five honest validators for good.

**Cause.** Rule E13 spared no epoch whose keys all still sat, though the liars that today's set must bear may be a whole quorum of it.

**Fix.** [A fork is spent](345-spent-forks.md) by the share of today's set that signed it. A set of 100 or more must have been outgrown for 31 epochs, which is part of [B656](B656-one-old-key-halts-the-chain.md).

**Test.** `b655_…` in `crates/protocol/tests/seats.rs`. The case that showed it passes on real nodes.
