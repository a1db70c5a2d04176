# B2325. A node that lies to its signer costs the seat its votes

**Found by** a model, in [entry 720](720-which-node-the-signer-serves.md).

**How it showed.** A node that lies to its signer can take the seat from the other, and then not vote. It was found by reasoning.

**Cause.** The signer chooses by what its nodes report.

**Open.** No proof would help, since the node could as well drop the votes that it has had signed.
