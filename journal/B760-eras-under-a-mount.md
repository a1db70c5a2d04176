# B760. Eras that a disk was mounted over were called lost

**In part.** Found by an independent test of the operator's tools, by a model.

A first start made its folder on a mount point that was not mounted. Once it was, the node advised mounting the disk, or giving the blocks up.

**Cause.** The message knew of only two causes.

**Fix.** It names the third and its remedy. Every start warns if `eras` is on the store's own disk, and the guide has the unit wait for the mount. Refusing such a folder would have stopped homes that work.

**Left.** The node cannot know that a folder is meant to be a mount point, so it still takes it, as `known_b760_a_mount_point_with_no_disk_on_it_is_taken` shows.

**Test.** `b760_eras_that_a_disk_was_mounted_over_are_not_called_lost`.
