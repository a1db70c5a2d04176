# B2272. An override ignores a standby that was admitted after the signer's image

**Found by** an independent test of the guard on overrides, by a model. **Open.**

**How it shows.** Three seats' signers and first nodes come back as old images, whose `data/nodes` lacks the standby. The standbys run, hold 30 more blocks, and call the command.
`signer vouch --accept-risk` drops those calls without a word, and takes the risk. The chain forked in 2 of 2 runs. With the admission in the image, it refuses.

**Cause.** The list of who must answer comes from the very disk that is in doubt, and the inquiry ends as soon as the listed nodes have answered.

**A lead.** Listen for two of the nodes' tries at least, and refuse if a caller that is not admitted has asked for the inquiry. A stranger could then block the command, so `--without` must be able to name it.
