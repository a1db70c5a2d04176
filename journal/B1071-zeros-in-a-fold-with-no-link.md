# B1071. Where no link reached the eras, a read that failed during a fold still cost a body

**Fixed.** Found by an independent test of [B950](B950-zeros-from-a-failed-read-in-a-fold.md)'s fix, by a model.

**Seen.** With a disk mounted at `store/eras`, a sector of the log failed for a moment. A block of 599 payments stayed damaged on the sound disk.

**Cause.** The fold could not link the segment into the era, so it copied zeros. It kept the segment in `store/damaged`, which nothing read. With no hard links at all, it deleted the segment.

**Fix.** The node [searches that folder](390-searching-what-was-set-aside.md). With no links, the segment is moved there once the fold is done. A crash between those two steps was [B1066](B1066-bodies-that-the-search-misses.md).

**Test.** `b1071_` in `crates/store/tests/set_aside.rs`, and the tester's script on a real node.
