# B773. An import needed the very blocks that it was to put back

**Fixed.** Found by a second independent test of the operator's tools, by a model.

A chain of one validator lost its disk of eras, with blocks since its last snapshot. It had exported them all. The import said to start the node, and after that to let it catch up.

**Cause.** Checking a block's nonces needs a later state, and the store could not load one without those blocks.

**Fix.** The import then builds that state from the snapshot and the files' bodies, which their headers vouch for. If a start has gone back meanwhile, it stores the blocks up to the height that the node had reported, and the next start applies them.

**Test.** `b773_an_export_brings_back_the_blocks_since_the_last_snapshot_even_after_a_start_has_gone_back`.
