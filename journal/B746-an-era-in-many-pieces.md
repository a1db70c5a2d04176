# B746. Of an era in over 128 pieces, the rest was never fetched

**Fixed.** Found by a test of the operator's tools, by a model.

**Seen.** An import left out an archive's empty blocks, so it held an era in 138 runs. A validator denied the blocks of 4 of 71 payments, which the archive held.

**Cause.** An answer names at most 128 runs, and the asker always asked from the era's start. An empty body stayed lost as long as its file did.

**Fix.** After a full answer the asker goes on from its end. A lost run of only empty bodies is taken back. Empty ones among other lost bodies stay lost, since a lost disk would otherwise leave millions of runs in the manifest.

**Tests.** The two `b746_` tests, both seen to fail without the fix.
