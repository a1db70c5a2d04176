# B1155. A halted validator with no old headers cannot lead a peer to its fork

**Open.** Found by an independent test of the core, by a model, in 4 of about 55 random forks.

**How it shows.** A validator has halted on a fork of a later epoch than a peer's. It has lost its store, or began at a checkpoint. That peer has no upstream, and reaches no other node. It stays `starting` and gets no evidence, and nor do its followers. It confirms nothing new.

**Cause.** Between validators an epoch is reached only by headers. The handovers alone would do, and the halted node has them, but they travel only over HTTP.

**Fix.** None was tried. It needs a new message. Handing the peer the file of evidence halts it.

**Test.** `known_b1155_` in the node's `seats`.
