# B955. `signer export` on a read-only disk gave no way on

**Fixed.** Found by an independent test of the operator's tools, by a model.

**Seen.** It said to repair the disk, though the operator was leaving that disk.

**Cause.** An export must first make its copy give the record up, or the old node could go on signing above the exported marks. So the refusal is right, and only its advice was not.

**Fix.** It says why, and that a new node joins a live chain with no history.

**Test.** `b955_` in `crates/cli/tests/user/operator.rs`.
