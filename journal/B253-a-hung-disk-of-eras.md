# B253. A hung disk of eras keeps a node from serving its peers

**Open.** Found in [entry 116](116-disks-as-an-operator-meets-them.md), on real processes with two cores.

**Cause.** Reads of old bodies run on the workers' background places, of which two cores have one. Serving peers, checking transfers and restoring a state wait behind a read that never ends.
Votes go on, since they need none of those. `/health` watches only writes.

**Done.** Only one read-back is under way at a time. Before, up to 16 could wait.

**Idea.** Give reads of eras a thread of their own, and fail `/health` when one is overdue.

**Test.** None.
