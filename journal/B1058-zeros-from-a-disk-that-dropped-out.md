# B1058. A disk that dropped out during a move of the eras was copied as zeros

**Fixed in part.** Found by an independent test of [B923](B923-a-move-off-a-failing-disk.md)'s fix, by a model.

**How it showed.** Reads failed for one second during the start that moves the eras. A whole file was copied as zeros, and a lone validator went back and never returned. The log advised deleting the sound folder once no block was lacking, which the node at first claimed.

**Cause.** The move took every read that failed for a bad sector. But failed reads are quick, so one blip could spoil every era that was left.

**Fix.** A file is tried again after two seconds. If most of it still cannot be read, or a folder cannot be listed, the move is called off, and the error names the file and what to do. Scattered bad sectors are passed over as before.

**Left.** A page that fails for over two seconds, in a file that is otherwise sound, is still copied as zeros. The old folder then stays, and may give it later ([B957](B957-old-bodies-behind-rot-in-the-log.md) is alike).

**Test.** `b1058_` in `crates/node/src/eras/tests.rs`, and the tester's script on a real node.
