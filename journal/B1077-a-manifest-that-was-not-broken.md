# B1077. A manifest that could not be read was called broken

**Fixed.** Found by an independent test of the operator's tools, by a model.

**Seen.** While reads of the disk failed, every start exited at once, and advised moving a sound store aside.

**Cause.** A half of the manifest that cannot be read counts as a broken half, so that the other can be used. With both, the error of the read was lost, and the start did not try again.

**Fix.** Before it calls the manifest broken, the store reads the file once more, and returns that read's error. The start then tries for eight seconds, as for any other file.

**Test.** `b1077_` in `crates/store/src/manifest.rs`.
