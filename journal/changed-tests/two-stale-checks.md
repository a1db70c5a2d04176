# Two checks of the black box that blamed nodes that were right

See [B1068](../B1068-two-stale-checks.md). No story's faults, timing, load or seed changed. `blackbox/checks/tests.py` shows each rule below on small records, in CI.

## `a_hole_hides_no_payment`

It refused `busy` for a block or a paid transfer from before a node's checkpoint.

**The nodes were right.** [The manual](../../docs/use/api.md#old-blocks) says that a node answers `busy` while it fetches such blocks, and so do P174 and P175. P53 promises only the blocks that a node has. To say `history_unavailable` there, which the check allowed, was [B1080](../B1080-unavailable-before-a-checkpoint.md).

Every other answer is judged as before. `busy` is still a breach unless all of these hold:

- It is a 503 with `retry`, and gives the transfer no status but `refused`.
- The node started from a checkpoint, and has shown a hole in its headers.
- It comes at most 10 s after the node last showed that hole, or was last started, and before the moment at which `holes_close` requires the hole to be closed. The last has come about a second after the hole closed or the node started.
- For a block, the node's statuses just before and after do not both claim it.
- The node later gives an old block, if it was busy for one, and an old receipt likewise.

**That form failed on seed 454279, and was widened once.** A validator whose hole was long closed said `busy` for block 583, which it did not keep. It was asked 0.3 s after two others were killed, answered after 3.01 s, and gave the block when it was next asked.
The manual and P175 promise just that, and the old check would have blamed it too. So in place of the second and third conditions, a call for a block may have waited the full 3 s, within 10 s of another validator's kill. The other three still apply. [It was read again](#second-reading-of-the-widening).

## `reboots_lose_nothing_shown`

It held a node to the height that it had shown before a power cut, even after `store_soak` had deleted or spoilt a file of that store.

**The nodes were right.** [A start goes back](../../docs/develop/storage.md#damage) to before a damaged pack, and catches up (P255, P256). P30 is of a node that keeps its disk, and P28 is of the power cut alone.

A lower height is still a breach unless all of these hold:

- That node's store was spoilt or replaced after its last power cut. So every status between the two is judged as before.
- The story has not yet found the node whole again, for which `store_soak` allows 300 s.
- The node says `starting` or `catching_up`. It may never serve from below that height.

## On real records

`checkpoints` broke the old check 1,309 times on seed 411728. That record passes the new one, and so does a run on seed 800516, in which every forgery was noticed.
`store_soak` on seed 327568 broke the old check five times, all within 1.4 s, after a file was deleted. That record passes the new one.

## Second reading

An independent reader, a model, found both old checks wrong, and the new ones as strict on every answer that the promises forbid. It noted that `history_unavailable` is still allowed during the fetch, as before, and that after a `wipe` or a `restore` the excuse for an unready node lasts until the next cut.

## Second reading of the widening

An independent reader, a model, read `lost_a_keeper`, its test and the node's code. The record of seed 454279 was not at hand, so what happened in it is taken from the account above.

**The node was right.** The API answers `busy` once a fetch has taken 3 s, as [the manual](../../docs/use/api.md#old-blocks) says. A validator gives up on a silent keeper after three slots, which is 1.5 s in this story, so two dead keepers in a row can use up that wait.
P53 promises only the blocks from `history_start` on. P175 states the same wait, but of receipts asked for by height, so the manual is the ground here.

**The check is as strict on every answer that the promises forbid.** The only new excuse is a 503 `busy` with `retry`, for a block, after at least 3 s. A wrong block, `not_found`, a quick `busy`, a `busy` for a paid transfer and a `busy` for a block that the node's statuses claim are all judged as before.

It is looser than its name in three ways, none of which a promise forbids. It does not ask whether the dead validator kept that block, or had come back. It sets no upper limit on the wait. And any later old block will do as proof that the node recovered, not only the same one.
So it would not notice fetches that had merely become slow, in the 10 s after a kill.
