# 310. One record of what a node holds

**Problem.** Three places each had a list of held or lost bodies: the manifest, each index, and the replica, which gave the API a copy once in a slot. They drifted apart in
[B633](B633-a-forgotten-loss.md), [B634](B634-short-statements.md), [B636](B636-a-loss-from-before-the-start.md), [B740](B740-a-lost-block-is-passed-over.md) and [B741](B741-a-stale-count.md).

**Decision.** The manifest's `held` and `lost` are the record, and `Store::inventory` reads both at one instant. The replica publishes only what it decides: which heights it keeps, and which it has given up.
`history_start`, look-ups, statements, the metrics and answers to peers read the store each time. Any reader that meets damage tells the store, and nobody else.

A survey keeps the record true. Every four seconds it looks for one era's headers, one held era's files, and one era's lost bodies. So it goes round a year's busy archive in about two days.

| Rejected | Why |
|---|---|
| Never saying `not_found` while any block is lost | The index usually still covers that block, and so knows the answer |
| Never giving a block up | A chain that has lost an era everywhere could then call no transfer unknown. A validator with upstreams does pay that price, since its census does not cover them |
| A durable list of holes in the headers | The packs already show them |

**Cost.** A validator that is fetching its eras, as after a lost disk or a change of seats, says `busy` for an unknown id until it has them. No stored format changed, but for the note of gaps and a second copy of each registry.

**Tests.** `under_random_faults_a_store_hides_no_block_and_ends_whole` makes 9,000 random steps of flipped bits, deleted and shortened files, failed reads, losses during a sync, and power cuts.
Four real validators, an archive and a follower also ran for four minutes, with 30 faults: kills, flipped bits, and deleted files and packs. None of 8,314 look-ups of paid transfers was denied,
and each node's statement ended with all 5,160. That run had no pruning, power cut or change of seat.
