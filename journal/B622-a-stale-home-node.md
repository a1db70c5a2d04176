# B622. The Rust client kept to a first node that was behind

**Found by** an independent test of the command line, by a model.

**How it showed.** After a rise in fees, every `send` signed with the old fee of a follower that had lost its upstream, though its second node was well.

**Cause.** A node lost its place only by failing, and the fee was asked of it alone.

**Fix.** `Nodes::next_nonce` and `proved_slot` already asked every node for a proof. They now leave a home that is over a slot behind the latest, and `send` asks for the fee after them.

**Test.** `b622_…` in `node/tests/api/failover.rs`.
