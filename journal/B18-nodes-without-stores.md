# B18. Nodes without stores believed each other, and answered from the genesis

**How it showed.** Five of seven lost their stores while the other two were paused, and served first balances at once. So did two empty disks of four beside one that lagged.

**Cause.** `is_oriented` counted every answer, those that said "no record" too, and the starter itself whatever its disk. There was a second fault under it:
a node was current once it was level with the highest *finalize* certificate that it had heard of. The only copy of that may have been on the disk that it lost.

**Fix.** The rules give a *bar* (`set_bar`, and `SetBar` in the spec): the highest justified round, once a quorum of stores has answered. The node answers when it has reported that round.
A record that is locked above every certificate in its store now counts as having lost that store, which a later skip certificate used to hide. The status and the log give the reason for waiting, and
the command to run if the node has no record. [protocol.md](../docs/protocol/starting.md#answering-after-a-start) has the rule.

**What was not enough.** Asking that over a third have stores meets every quorum, but perhaps only in a liar. Leaving out only the others' empty disks lets 399 liars and 400 that lag mislead one.

**Tests.** `cluster`'s `empty_disks`, and the model `Answering`, which fails with each of its three clauses dropped. On real nodes, the story `lost_stores`.

**Cost.** A validator that starts while a justified block is not final answers one block later. While nothing is final, or over a third have no store, it does not answer at all.

**Attacked.** An independent attack read each route's guard, and the order in which an answer's certificates and its standing reach the rules. A liar can raise the bar only
to a round that a quorum has justified, which the next final block passes. `lost_stores` held on real nodes. Nothing was found. A record made by `signer init` counts as a store, as its operator asked.

**Found by** the check of the promises and the audit of halts, at 1f00fe2.
