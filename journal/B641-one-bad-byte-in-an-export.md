# B641. One bad byte kept an era from being exported

**Fixed.** Found by an independent test of the operator's tools, by a model.

None of 2,267 blocks was saved, and running the node as advised changed nothing.

**Cause.** An era with any damage was left out, and the node would have taken days to read that block.

**Fix.** The export saves all the rest, and fails with the heights. It does not record the loss, since it must not write (B630). The node finds that by its pass after a start (B635), or at once if it is asked for the block, as the error now advises.

**Test.** That of [B635](B635-a-short-backup.md).
