# B251. The blocks of a deleted file count as held until one is read

**Open.** Found in [entry 116](116-disks-as-an-operator-meets-them.md).

**Cause.** The manifest lists eras, and not their files. A start sees that an era's folder has gone, and one read of a missing file loses all its heights. But the reading back goes in order, at five eras a day, while 21 are made.
Meanwhile the node confirms that era to those who prune. Blocks are lost only if the era's other keepers lose them too.

**Ideas.** The manifest could list each era's files, at the cost of reading every era's folder after a start. Or the reading back could go in strides of some 60 blocks, which touches every file 60 times as often. Neither was tried.

**Test.** `known_b251`.
