# B957. Rot in the log cost the old bodies that were written after it

**Fixed.** Found by a model, in tracing [why going back on trial lost blocks](360-going-back-on-trial.md).

**Seen.** An archive imported the last copies of an era, and one bit of its log flipped. It then answered 404 for a paid transfer, though the body was sound on its disk.

**Cause.** A start cuts the log at a frame that has rotted, and sets the rest aside in `store/damaged`. Nothing read that folder, and the search of [B930](B930-bodies-whose-places-are-lost.md) looked only for bodies that the store knew it had lost.

**Fix.** The node [searches all that it has set aside](390-searching-what-was-set-aside.md) for any body that its peers do not give, and denies no transfer before that is done. The bodies in the rotten frame itself come back too.

At first a follower that is no archive did not seek what it had imported, as an independent test by a model showed. It now seeks every height in `store/imported`.

**Tests.** The `b957_` tests in `crates/replica/tests/sync/backfill.rs`, `crates/store/tests/set_aside.rs` and `crates/node/tests/last_copies.rs`.
