# B832. A file of payments that is cut short can still be paid

**Open.** Found by a model, in mending [B610](B610-files-that-were-misread.md).

**How it shows.** A cut between two rows leaves the later ones unpaid, with exit 0. A cut within the last tag pays that row with a wrong tag, if what is left is as long as every other.

**Cause.** Such a file is also a whole one. Refusing every file with no last line break would end the second case, but many programs write none.

**Test.** `known_b832` in `crates/cli/tests/user/ambiguous.rs`.
