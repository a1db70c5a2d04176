# B1184. After a move of the eras, the log's advice could delete the only copy of a block

**Fixed.** Found by an independent test of the operator's tools, by a model.

**Seen.** A move could not read a page of a recent block. The log said to delete the old folder once `history list` found no block damaged or missing. It found none, though only that folder had the block.

**Cause.** The store had gone back behind the block. The list looks only up to the applied tip, and says of such a store that it is cut short.

**Fix.** The advice now names that warning too. The node also [reads the block from that folder](B1058-zeros-from-a-disk-that-dropped-out.md) as soon as it can.

**Test.** `b1184_` in `crates/cli/tests/user/backups.rs`, and the tester's script on a real node.
