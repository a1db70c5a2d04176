# B1154. A halted node did not show its fork, in two cases

**Found by** an independent test of the core, by a model.

| How it showed | Cause |
|---|---|
| A validator that was behind was handed the proof of a later fork, and halted. The set had shrunk meanwhile. It told no other validator, and the honest ones went on giving receipts | It looked for a fork in its evidence by the quorum of its own epoch |
| A chain that began under version 3 was upgraded, and a fork of its first epoch then came to light. The validators halted, but their followers stayed healthy and gave receipts. So did a validator that had missed the one broadcast | Evidence of version 3 names no epoch, and two places sent a fork only together with its epoch's name |

**Fix.** Three places each worked out what to show, and only the one for upstreams was right. They now share `Evidence::fork_to_show`, and all give it the furthest epoch that the node knows.

[B1155](B1155-a-fork-with-no-way-to-it.md) is a third case, which is open.

**Tests.** `b1154_` in the replica's `epochs::closed`, and both scripts on real nodes.
