# B2256. A withdrawn approval is used after a takeover

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An approval that you withdrew only at the active node still counts once the standby takes over. The standby's status does not show it. A pause of one second handed the seat over twenty slots later, and the least fee went from 1 to 1,000. It showed in two runs of two.

**Cause.** By reading: each node has its own `data/approval.json`, and a standby counts no approvals.

**Open.** Keep the approval at the signer.
