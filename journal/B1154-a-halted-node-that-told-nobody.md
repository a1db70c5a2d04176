# B1154. A halted node did not show its fork, in four cases

**Found by** an independent test of the core, by a model.

| How it showed | Cause |
|---|---|
| A validator that was behind was handed the proof of a later fork, and halted. The set had shrunk meanwhile. It told no other validator, and the honest ones went on giving receipts | It looked for a fork in its evidence by the quorum of its own epoch |
| A chain that began under version 3 was upgraded, and a fork of its first epoch then came to light. The validators halted, but their followers stayed healthy and gave receipts. So did a validator that had missed the one broadcast | Evidence of version 3 names no epoch, and two places sent a fork only together with its epoch's name |
| A halted node lost its store. A follower in the fork's own epoch was told that it had not halted, and stayed healthy | That case was left to the epoch's status, which the node no longer had |
| A validator that had left was handed a later fork, and said that it had halted. The members ran on | They read nothing from a leaver about an epoch after its seat |

**Fix.** Three places each worked out what to show, and only the one for upstreams was right. They now share `Evidence::fork_to_show`, and all give it the furthest epoch that the node knows. A follower is also shown a fork of its own epoch by a node that is behind it. Members read a fork from a leaver, since it proves itself, and a false one costs the sender their trust.

[B1155](B1155-a-fork-with-no-way-to-it.md) is a fifth case, which is open.

**Tests.** `b1154_` in the replica's `epochs::closed`, and the four scripts on real nodes.
