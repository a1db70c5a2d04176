# B540. A node that was behind drowned in the answers that it had asked for

**Found by** the black-box check, and traced by an independent study of catching up, by a model.

**How it showed.** On a full core, a validator with an old or empty disk hardly caught up. In [run 16](109-the-promises-run-by-run.md#run-16-traced) one executed four blocks in two minutes, while its lag grew from 442 rounds to 933.
`nemesis_quick` failed on seeds 264481 to 264483, 316120 and 316121. It was put down to the cores, and `disks` was [given more](275-why-the-clients-were-late.md). That was wrong: the node's workers sat idle.

**Cause.** The node asked again every tenth of a slot or so, while the answers lay unread in its own inbox, where history gets a tenth of the time. After four slots it forgot a request, and so refused the answer when that was read at last.
Each review also made a want for each of hundreds of bodies, which took 2.7 ms, and on a full core nearly every message brought a review.
In one stuck node 17,600 pieces waited, 92% of those that it read were refused, and its jobs took 0.24 s in 110 s.

**Fix.**

- While a node is behind, each piece that it asks a peer for lets one of that peer's go ahead of everything else. Those are read before the next review, and as of one moment, so it asks no faster than it reads, however many peers it has.
  A liar goes first only as often as it was asked, and only within its credit of processor time. One reading lasts 250 ms at most.
- Only the next 64 bodies of each branch are wanted, or eight for each peer. One limit for all was tried first, but bodies that are lost or passed over then keep out those that a vote waits for.

**Rejected.** Sending no request to a peer of whose pieces 32 lie unread, as a prototype did. Among 1,200 that bounds almost nothing. A bound on all unread pieces together would let liars stop all fetching by filling it.

**Runs.** All five seeds of `nemesis_quick` held, once each, on cores that builds shared. The longest return took 17 s. A validator that shares a core with busy loops caught up from an empty disk in three runs of three.

**Left.** The order of reading is the real host's, so the simulator does not run it. Catching up is still slow where the core has no time to give: see [B801](B801-catching-up-on-one-core.md).

**Tests.** `b540_` in `crates/node/tests/cluster.rs`, `crates/replica/src/sync/tests.rs` and `crates/replica/src/inbox/tests.rs`.
