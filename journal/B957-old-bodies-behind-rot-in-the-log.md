# B957. Rot in the log costs the old bodies that were written after it

**Open.** Found by a model, in tracing [why going back on trial lost blocks](360-going-back-on-trial.md).

**Cause.** A start cuts the log at a frame that has rotted, and sets the rest aside in `store/damaged`. That may hold old bodies which the node had just fetched or imported, and of which it has the last copies.
Nothing reads them there. It takes rot before the segment is folded, and no other holder.

No fix was tried. The search of [B930](B930-bodies-whose-places-are-lost.md) can walk such frames, but it looks only for bodies that the store knows it has lost.

**Test.** `known_b957` in `crates/store/tests/bad_sectors.rs`.
