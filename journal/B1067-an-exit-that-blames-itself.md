# B1067. Damage to a block that was just becoming final ended the node, with the wrong reason

**Fixed.** Found by an independent test of the store, by a model, which met it several times in its soaks.

**How it showed.** A body in the open segment of the log was damaged just before its block was applied. The node exited, and said that it had asked its store to apply a block without its body, and that this was a bug.

**Cause.** A follower's request read the body, and the store dropped it as damaged. The replica did not know, and applied the block.

**Fix.** A block that is being applied has just been executed, so its body is in memory. The replica now offers that with the write, and the store writes it only if it has dropped its own.
A validator that meets the damage in answering a peer still stops, and names the file.

**Test.** `b1067_` in `crates/replica/src/chain/tests/edges.rs`. On real nodes whose log was spoilt as it grew, the first damaged block ended the old program with that message. The new one mended such blocks, until a peer asked for one.
