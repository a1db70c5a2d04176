# B2212. A node could come to a fork whose proof it held, and go on

**Found by** tracing [B2211](B2211-simulated-stores-forgot-the-way-to-a-fork.md), by a model.

**How it showed.** A node that had lost the handovers to its evidence caught up to that evidence's epoch, served the proof of the fork, and went on reporting blocks. On a real node that takes the loss of both `data/evidence` and the store's `later-handovers`, and a set of validators that has shrunk.

**Cause.** Stored evidence was judged only at a start. Peers' copies were no news, so they halted nothing either.

**Fix.** It is judged again on entering its epoch. Until then such a node still reports the blocks that lead there, unless a peer tells it of the fork first.

**Test.** `b2212_…`, in the lab's `forks`. On the earlier build its scenario breaks `halting` after the node has come to the fork's epoch.
