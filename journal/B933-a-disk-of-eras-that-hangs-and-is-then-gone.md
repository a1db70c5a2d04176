# B933. A node runs on if its disk of eras hangs at a start and then proves unmounted

**Open.** Found by an independent test of the fix for [B253](B253-a-hung-disk-of-eras.md), by a model.

**Seen.** In two runs of two, `/health` was 200, and an archive fetched its old blocks again onto the store's own disk. Nothing advised mounting the other.

**Cause.** `allow_eras_once_checked` tries again after any error, in silence. No fix was tried.

**Test.** None.
