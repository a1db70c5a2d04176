# B780. The Rust feed did not wait for a node that took half a second

**Found by** a model that read the journal for faults that it admits.

**How it showed.** By reading, as what was left of [B260](B260-a-block-after-a-known-fork.md): a deposit could be credited after a listed node had proof of a fork.

**Cause.** A slow node was left out of the next questions.

**Fix.** That rest is gone. [Entry 320](320-asking-the-other-nodes.md) has the waits and their cost.

**Left.** A node that takes over a slot is still heard late. [B720](B720-a-slow-nodes-proof.md) proves that some such limit must be. The SDK's 10 s would only move it, and a hung node would then stop a feed at the chain's end for over two slots.

**Test.** `b780_…` in `client/tests/lookout.rs`. `known_b780` shows the rest.
