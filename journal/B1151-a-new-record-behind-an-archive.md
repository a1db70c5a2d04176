# B1151. The last resort in a stall forked a chain whose archive had every block

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A lone validator lost its disk, and restored a backup. Its archive was running, and was further on. By the runbook's steps in their order, the operator ran `signer init --accept-risk`. The validator signed on from the backup, and within a second it and the archive had halted on a fork. It was the same with the archive among its upstreams.

**Cause.** A validator knows that its store is behind only by its signing record, which was lost too. The runbook sent the operator to a follower's store only after the new record, and `signer init` asked nobody.

**Fix.** `signer init` asks each upstream for its height, and refuses while one has final blocks that the store lacks. It also refuses a store that ends below what `data/confirmed` says the node has reported. The runbook, the status and the command's help now put a follower's store first.

**Rejected.** To refuse while an upstream is down. Upstreams are often the other validators, which are stopped for the same command. It says which ones it could not compare.

**Left, under [B1](B01-a-third-of-old-disks.md).** A node cannot ask a follower whose address it does not know, so there the operator must compare. Followers could hand their newest certificate to an upstream that is behind. That is a new message, and was not tried.

**Test.** `b1151_` in the command line's `stalls`.
