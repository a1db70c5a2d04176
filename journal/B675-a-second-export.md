# B675. `signer export`, run twice, spoiled the history

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The second run replaced the file by one with no witness. If an epoch closed during the move, the imported record counted as none.

**Cause.** An export gives the record up, and every record that was given up lost its witness.

**Fix.** An exported record keeps it. An import no longer borrows the witness of a record that is given up, since the key may have been wiped elsewhere in between.

**Test.** `b675_` in `crates/signer/tests/epochs.rs`.
