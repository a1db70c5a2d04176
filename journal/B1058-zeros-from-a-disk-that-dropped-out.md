# B1058. A disk that dropped out during a move of the eras was copied as zeros

**Fixed in part.** Found by an independent test of [B923](B923-a-move-off-a-failing-disk.md)'s fix, by a model.

**How it showed.** Reads failed for one second during the start that moves the eras. A whole file was copied as zeros, and a lone validator went back and never returned. The log advised deleting the sound folder once no block was lacking, which the node at first claimed.

**Cause.** The move took every read that failed for a bad sector. But failed reads are quick, so one blip could spoil every era that was left.

**Fix.** A file is tried again after two seconds. If most of it still cannot be read, or a folder cannot be listed, the move is called off, and the error names the file and what to do. Scattered bad sectors are passed over as before.

A page that fails for longer, in a file that is otherwise sound, is still copied as zeros. The old folder then stays, and the node [searches it](390-searching-what-was-set-aside.md) until it gives the body.

**Left.** If the page is of a block since the newest snapshot, the store goes back behind it, and the search takes no body above the applied tip. Peers give it, but the only validator of a chain then waits until its operator copies the file back from the old folder.
An independent test by a model showed that on a real node. No fix was tried. A start could search before it goes back, and write the body as `history import` does.

**Tests.** `known_b1058` and the `b1058_` tests in `crates/node/src/eras/tests.rs` and `crates/store/tests/set_aside.rs`, and scripts on a real node.
