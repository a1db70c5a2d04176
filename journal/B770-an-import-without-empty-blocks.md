# B770. An import left out lost blocks that were empty

**Fixed.** Found by a second independent test of the operator's tools, by a model.

It exited 0, and the era stayed in over a hundred pieces, so statements were refused.

**Cause.** An empty body reads back without its file, so it seemed to be there.

**Fix.** An import looks the era over, and adds whatever the store does not count as held.

**Test.** `b770_an_import_puts_back_the_empty_blocks_of_a_lost_file_too`.
