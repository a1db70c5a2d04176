# B1300. `vouch --accept-risk` forked a chain whose follower had every block

**Fixed.** Found by an independent test of the promises, by a model, in five runs of five.

**How it showed.** Of four validators one was off. After a power cut another stayed dead, and two came back from images. The runbook's "Waiting for witnesses" then said to accept the risk. A running follower had the later blocks, and had given a receipt. Within a second the chain forked and halted.

**Cause.** Only `signer init` compared the upstreams, and only "A stall" spoke of a follower's store.

**Fix.** [One check before every word of an operator](410-one-check-before-every-override.md). The runbook now puts a follower's store before the risk.

**Test.** `b1300_` in the command line's `stalls`, with the node stopped and running, in one epoch and across a handover. It was seen to fail with the program of 71f73975.
