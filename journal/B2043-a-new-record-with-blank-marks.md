# B2043. A signer that had lost its record in a stall could not be given a new one

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** `signer init --accept-risk` made a record that the node gave up again. Every later try said that the store was in epoch 0, and the chain stayed stalled.

**Cause.** The command took the epoch and the marks from the signer's empty store.

**Fix.** It takes both from the node that is furthest on, and verifies them. See [entry 730](730-a-signers-commands-ask-its-nodes.md).

**What it costs.** It verifies every handover, as the signer does at each start.

**Test.** `b2043_…`, in the command line's `signers`.
