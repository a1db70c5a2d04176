# B950. A read that failed for a moment during a fold put zeros in the era

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** A sector of the log failed for a third of a second while its segment was folded. A block of 513 payments stayed damaged on the sound disk.

**Cause.** After two failed reads the fold copied zeros. It kept the segment in `store/damaged`, where nothing reads it.

**Fix.** Such a segment becomes the era's file as it is, by a hard link, so the node can try the body again. Zeros are left only [where no link can be made](B1071-zeros-in-a-fold-with-no-link.md).

**Test.** `b950_` in `crates/store/tests/bad_sectors.rs`.
