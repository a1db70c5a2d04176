# B1155. A halted validator with no old headers could not lead a peer to its fork

**Fixed.** Found by an independent test of the core, by a model, in 4 of about 55 random forks.

**How it showed.** A validator had halted on a fork of a later epoch than a peer's. It had lost its store, or began at a checkpoint. That peer had no upstream, and reached no other node. It stayed `starting` and got no evidence, and nor did its followers.

**Cause.** Between validators an epoch was reached only by headers. The handovers alone would do, and the halted node had them, but they travelled only over HTTP.

**Fix.** A validator that is shown an offence of a later epoch asks that peer for its handovers, one by one. It then judges the offence as it does one from an upstream. The request is of a new kind, which earlier builds drop, so the wire's version stays.

**Why it first waits.** A liar could show a spent fork, and hold back the handovers which prove that. So a validator follows a peer only after three slots with no new final header, when no honest peer is leading it on. A liar could already lead such a validator to that epoch by headers, and halt it there ([B390](B390-a-second-past.md)).

**Cost and limits.** It follows one peer at a time, and each once in 64 slots, so it checks one sequence of handovers at a time. Liars who take turns can therefore keep an honest peer waiting. A handover of over 5,640 bytes is not sent. In both cases the operator hands in the file, as before.

**Tests.** `b1155_` in the node's `seats`, which was an expected failure before, and in the replica's `epochs/pursuit.rs`.
