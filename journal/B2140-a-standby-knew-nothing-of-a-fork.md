# B2140. A standby did not learn that its active node had halted on a fork

**Found by** a reading of the code, after a lead from an independent test, by a model.

**How it showed.** The active node was handed proof of a fork, and halted. Its standby's upstreams did not have the proof, so the standby stayed ready to take over and sign.

**Cause.** A halt was the node's, and not the seat's.

**Fix.** A halted node shows the fork to its signer, which passes it to the other nodes for as long as it runs. Each verifies it and halts, and begins no session meanwhile. So a node cannot halt another by a lie, or by a fork that is spent.

**What is left.** A signer or a standby of 0.4.0 passes on and takes no fork.

**Test.** `b2140_…`, in the signer's `remote` and the command line's `failover`. They fail without the fix.
