# B1187. A move off a full disk blamed the empty one

**Fixed.** Found by an independent test of the operator's tools, by a model.

**Seen.** With the store's disk full, a move to a long path failed for lack of space, and the error named only the new disk.

**Cause.** The move first makes a link in the store, and on ext4 a long one needs a block.

**Fix.** The error now names the store, and says that its disk needs a few free kB.

**Test.** `b1187_` in `crates/node/src/eras/tests.rs`.
