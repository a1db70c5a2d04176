# B2048. `vouch` called an intact signer's disk old

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** A signer whose config named an upstream refused a true `vouch`, for 5 of 8 signers.

**Cause.** The upstream had the seat's vote, and the signer's empty store did not.

**Fix.** The vote is looked for in the signing record and in the nodes' stores. See [entry 730](730-a-signers-commands-ask-its-nodes.md).

**What it costs.** Nothing more.

**Test.** `b2048_…`, in the command line's `signers` and in the node's `overrides`. An old record is still refused.
