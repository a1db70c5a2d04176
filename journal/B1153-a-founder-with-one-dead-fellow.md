# B1153. A founder with no store waited for a fellow founder that was down

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Two founders had been joined by two more. One founder was down, and the other moved its damaged store aside. Three of four were up, but it stayed at the genesis, and the chain stood.

**Cause.** [B1062](B1062-a-checkpoint-that-was-passed-over.md) passed over the node's own checkpoint if any one validator of the genesis still had a seat. That one may be down. The same start also rewrote `data/addresses.last` with the founders alone.

**Fix.** It starts from the genesis only if so many of that time still have seats that no quorum can do without them all. So whenever the chain could go on, somebody can answer it. Addresses of keys that it does not yet know stay in the file.

**Rejected.** To take the checkpoint after some slots of silence. That needs a second start, and a slow network would decide where a node begins.

**Tests.** `b1153_` in the node's `seats` and the network's `directory`.
