# B741. `tessel_lacking_blocks` read 0 at a node that had just lost blocks

**Fixed.** Found by [the test of disks](116-disks-as-an-operator-meets-them.md), by a model.

**Seen.** Disks were replaced in turn, each once that metric was 0. That took every copy of 24 blocks.

**Cause.** The count was made once in a slot, and only up to the node's own height, which is 0 on an empty disk.

**Fix.** It is read from the store at each scrape, and is at least 1 until the node has caught up. The alert leaves out nodes that are catching up, which have their own.

**Left.** A deleted file counts only once a read or the survey has met it.

**Tests.** `b741_the_count_of_lacking_blocks_is_zero_only_at_a_node_that_is_whole`, seen to fail without the fix.
