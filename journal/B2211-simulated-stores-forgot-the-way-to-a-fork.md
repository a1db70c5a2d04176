# B2211. Simulated nodes forgot the way to a fork, and the checker missed their halt

**Found by** `tessel-lab explore --seats`, on seed 20282037, and traced by a model.

**How it showed.** Nodes 13 and 14 "knew of a fork, and went on".

**The trace.** Node 13 was in epoch 16, among seven, when it halted on a fork of epoch 28, among five. Each certificate had four signers. After a power cut it started with `halted: false`: it had no handovers to epoch 28, and four are no quorum of seven. It caught up to epoch 28, said that it held a fork, and still went on.

**Causes.** There were four, and the earlier reading had found only the first.

1. A real node saves those handovers twice, in `data/evidence` and in the store's `later-handovers`. A store with no guards, as the simulator's is, saved neither.
2. The lab judged a node's evidence by the epoch that the node was in. So the record had no first halt, and a node that went on went unseen unless it came to the fork's epoch.
3. The checker counted a fork's signers against the quorum of the genesis. On a chain that had shrunk, it said that good evidence proved nothing.
4. A node that came to the epoch of a fork that it held did not halt. That is the product's: [B2212](B2212-a-node-passed-a-fork-that-it-held.md).

**On real nodes,** of 0.4.0. A follower and a candidate were stopped among five validators. One left, and some ten epochs later two doubled keys forked the four. The two were handed the evidence, halted, and twice lost every unsynced page.

| Disk | After each cut | With their upstream back |
|---|---|---|
| As the cut left it | `halted`, at height 12 | The same |
| Both files deleted | `starting` | They went on to heights 13 and 18, and were then told of the fork again |

A wrong guess: the first such script kept four validators throughout. Its control passed too, since the signers were then a quorum of either epoch.

**Fix.** Every store saves `later-handovers`, and a simulated one reads it as a real one does whose `evidence` is lost. Real guards in the simulator would have changed what every seed's power cuts lose. The lab records a halt on a later epoch's fork, and counts a fork by its own epoch.

**Test.** Three `b2211_…` in the lab's `forks`: the seed, the same story by hand, and that story with the file emptied, which the checker must catch. On the earlier build it did not.
