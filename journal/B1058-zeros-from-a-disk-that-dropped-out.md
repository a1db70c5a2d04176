# B1058. A disk that dropped out during a move of the eras was copied as zeros

**Fixed.** Found by an independent test of [B923](B923-a-move-off-a-failing-disk.md)'s fix, by a model.

**How it showed.** Reads failed for one second during the start that moves the eras. A whole file was copied as zeros, and a lone validator went back and never returned. The log advised deleting the sound folder once no block was lacking, which the node at first claimed.

**Cause.** The move took every read that failed for a bad sector. But failed reads are quick, so one blip could spoil every era that was left.

**Fix.** A file is tried again after two seconds. If most of it still cannot be read, or a folder cannot be listed, the move is called off, and the error names the file and what to do. Scattered bad sectors are passed over as before.

A page that fails for longer, in a file that is otherwise sound, is still copied as zeros. The old folder then stays, and the node [searches it](390-searching-what-was-set-aside.md) until it gives the body.

The search takes no body above the applied tip. So if the page was of a block since the newest snapshot, the store went back, and the only validator of a chain waited for ever. An independent test by a model showed that on a real node.
A node that has gone back already tries its own later bodies in every slot. It now also reads them at their places in the old folder, or in a segment that a fold has set aside. That changes no file.

Calling the move off was rejected, since a lasting bad sector in a recent block would then fail every start, as in B923.

**Tests.** The `b1058_` tests in `crates/node/src/eras/tests.rs` and `crates/store/tests/set_aside.rs`, and scripts on a real node.
