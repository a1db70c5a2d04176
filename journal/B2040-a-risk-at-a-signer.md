# B2040. At a signer, `--accept-risk` skipped its guard

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** Three seats behind signers came back as old images, while the follower that had given a receipt was down. Each signer took `vouch --accept-risk` with no warning. The payment was lost, and the chain forked.

**Cause.** The check read the store and upstreams of the signer's own home, which has neither.

**Fix.** The command asks the seat's nodes, and refuses if none answers. A plain `vouch` and `signer begin` now refuse beside a silent upstream too. See [entry 730](730-a-signers-commands-ask-its-nodes.md).

**What it costs.** The nodes must be running, and of this release.

**Test.** `b2040_…` in the command line's `signers` and in the node's `overrides`. `b1300_…` has the plain word.
