# B2306. Two takeovers stalled for a minute

**Found by** a model, in [entry 605](605-every-promise-and-its-check.md).

**How it showed.** In one test, two takeovers by a standby stalled for a minute. The cause is not known, and [later changes](720-which-node-the-signer-serves.md) may have removed it.

**Cause.** It is not traced. The story was then changed in two ways at once, so neither is shown to be the cause.

**Open.** Play the first story again.
