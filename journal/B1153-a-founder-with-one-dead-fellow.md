# B1153. A founder with no store waited for a fellow founder that was down

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Two founders had been joined by two more. One founder was down, and the other moved its damaged store aside. Three of four were up, but it stayed at the genesis, and the chain stood.

**Cause.** [B1062](B1062-a-checkpoint-that-was-passed-over.md) passed over the node's own checkpoint if any one validator of the genesis still had a seat. That one may be down. The same start also rewrote `data/addresses.last` with the founders alone.

**Fix.** It starts from the genesis only if it knows every present validator from there. Addresses of keys that it does not yet know stay in the file.

**What failed.** At first it started from the genesis if so many founders still had seats that no quorum could do without them all. A second independent test, by a model, stalled that with two founders that had both lost their stores, and counted on each other. Peers serve their present state from memory, so a start from a checkpoint needs no more of them than one from the genesis does.

**Rejected.** To take the checkpoint after some slots of silence. That needs a second start, and a slow network would decide where a node begins.

**Tests.** `b1153_` in the node's `seats` and the network's `directory`.
