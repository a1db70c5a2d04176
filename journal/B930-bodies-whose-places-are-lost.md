# B930. A lost file of headers cost bodies that were sound on the disk

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** An archive had the last copy of some eras, and lost one old pack. It fetched the headers again, but 95 bodies stayed lost, though their files were unchanged.

**Cause.** Only a pack says where its bodies are.

**Fix.** Once the headers are back, the node searches the era's files for what [its peers do not give](390-searching-what-was-set-aside.md). One that was a segment of the log still has its frames. Any other has its bodies in order, and a header gives each one's length and number of transfers.
What matches its header is written again. Until the search is done, a look-up gets `busy`.

The first version missed a lone stamp that came before another body's operations, since the two also read as one body. It now follows both readings.
A second copy of the places was rejected. It would need writes to the disk of eras, and would not help a store that had lost its pack under an earlier release.

**Cost.** The old files stay until their era is pruned, so those bodies take twice the room.

**Tests.** The `b930_` tests in `crates/store/tests/search.rs` and `crates/node/tests/last_copies.rs`.
