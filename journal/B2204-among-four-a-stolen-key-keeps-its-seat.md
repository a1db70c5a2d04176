# B2204. Among four a stolen key keeps its seat by convicting itself

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Among four validators, a stolen key keeps its seat if its thief has it convicted. That cancels the rotation, and bars another. The key goes on voting. An honest key that once ran twice is stuck in the same way. It showed in three runs of three, for five epochs each. With no offence, the new key sat at the next handover.

**Cause.** By reading: a conviction empties the owner's queue, a convicted seat's orders are refused, and no handover leaves under four.

**Open.** It needs a new version of the rules: while a convicted seat cannot be spared, allow its rotation, and let the heir inherit the conviction.

**Test.** `known_b2204_…`, in the protocol's `seats`.
