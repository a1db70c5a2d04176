# B793. A branch got past a checkpoint by retiring the keys that signed both

**Found by** an independent test of the fix for [B651](B651-a-checkpoint-that-did-not-bind.md), by a model.

**How it showed.** A follower had followed one branch, on which the keys were then rotated. Given a checkpoint of the other, it was ready, and gave receipts of its own.

**Cause.** A checkpoint counted as reached once its round was passed in its epoch, since another branch would have halted the node. A retired epoch's fork halts nobody.

**Fix.** It is reached only when that very block is final here.

**Left.** A checkpoint inside the hole of a later one is compared at the first start after the hole has closed.

**Test.** `b793_…` in `replica/tests/sync/checkpoint.rs`.
