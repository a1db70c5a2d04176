# B927. One flipped bit in `forget-below` made an archive delete eras

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** With 129 read as 929, a start deleted every body up to its older snapshot, with no warning.

**Cause.** The note was bare text. So was the list of imports.

**Fix.** The note has a checksum, and a node whose note is damaged stops and names it. An earlier release's note gets one at the next start. The list of imports has each run twice.

**Test.** `b927_` in `crates/cli/tests/user/backups.rs`.
