# B1072. A body stayed lost though its era had an earlier copy of it

**Fixed.** Found by a model, in looking for other cases of [B957](B957-old-bodies-behind-rot-in-the-log.md).

**Seen.** In a test, a body was written a second time, as after a read that failed for a while. That copy rotted, and the first was never read.

**Cause.** The search passed over every body that had a place.

**Fix.** It [reads the era's other files](390-searching-what-was-set-aside.md), including those that a fold has renamed to make way.

**Test.** `b1072_` in `crates/store/tests/set_aside.rs`.
