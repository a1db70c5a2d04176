# B2210. The checker took a liar's receipt for a transfer's true place

**Found by** `tessel-lab explore`, on seed 20510397, and traced by a model.

**How it showed.** `applied_once`: honest validator 2 "named a second place in the chain" for row 56. Seven of the nine validators are twins.

**Cause.** The checker was wrong. Rows 41 and 56 are one transfer. Row 41 went to twin 0 at 15.7 s, and row 56 to validator 2 at 21.4 s. The twins were finalizing two branches, and the only honest node on the other one was down, so no honest node knew of a fork.
A receipt from such a branch was excused, but was still taken as the transfer's place if it came first. The one place on the honest chain was then the second.

**Fix.** A receipt ranks last if a liar gave it, a third have signed conflicting votes, and no honest node reported its block. That change alone makes the seed pass.

**Test.** `b2210_…` in the lab's `planted` has both halves: the private receipt blames nobody, and a true second place after it is still caught. `b2210_…` in `forks` replays the seed.
