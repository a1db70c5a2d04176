# B933. A node ran on if its disk of eras hung at a start and then proved unmounted

**Fixed.** Found by an independent test of the fix for [B253](B253-a-hung-disk-of-eras.md), by a model.

**Seen.** In two runs of two, `/health` was 200, and an archive fetched its old blocks again onto the store's own disk. Nothing advised mounting the other.

**Cause.** `allow_eras_once_checked` tried again after any error, in silence.

**Fix.** An answer that would have failed the start now stops the node, with the same advice.

**Test.** `b933_` in `crates/node/src/eras/tests.rs`.
