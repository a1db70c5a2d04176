# B2270. A plain `vouch` at a signer ignored the stores of the seat's own nodes

**Found by** an independent test of the signer, by a model.

**How it showed.** Three signers and their first nodes came back as old images. The standbys were intact, and nobody's upstreams. They answered the command with stores 34 blocks further on, `vouch` was taken at all three, and the chain forked.

**Cause.** The signing record was compared only with the votes that upstreams showed.

**Fix.** Each node also reports the seat's last vote in its store's latest 256 certificates, or else in the one that closed the epoch before. The word is refused if the record lacks it. A longer search would add little: every certificate has a signer in any set of seats that could go on alone.

**What it costs.** One read of each node's store for each command.

**Test.** `b2270_…`, in the command line's `signers` and in the node's `overrides`. A whole record is still vouched for.
