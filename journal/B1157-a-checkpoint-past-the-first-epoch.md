# B1157. A node passed over its own checkpoint if its config named one from after the first epoch

**Found by** a model that ran [B1062](B1062-a-checkpoint-that-was-passed-over.md)'s test on crowded cores, where it failed in 5 runs of 25.

**How it showed.** A validator that had joined from a checkpoint lost its store, with no upstream up. It started from that old checkpoint, where its key has no seat, and stayed there. The test failed only when it was slow enough to take its checkpoint after the first handover, as nearly every real one is.

**Cause.** `Chain::through` takes every handover from the genesis on, and was given only those after the config's checkpoint. Its error was read as "no own checkpoint".

**Fix.** It is given them all.

**Test.** `b1157_` in the node's `seats` waits for a later epoch first.
