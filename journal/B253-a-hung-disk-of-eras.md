# B253. A hung disk of eras keeps a node from serving its peers

**Fixed.** Found in [entry 116](116-disks-as-an-operator-meets-them.md), on real processes with two cores.

**Cause.** Reads of old bodies run on the workers' background places, of which two cores have one. Serving peers and restoring a state waited behind a read that never ended. `/health` watched only writes.

**Fix.** Each read of an era's file has a thread of its own, and is given up after 10 s. Until it ends, all others fail at once, `/health` and old blocks answer `busy`, and the node vouches for no era that it has not just looked over.

A lane of workers for eras was not enough, since any request for shards may turn out to need an era. Counting the blocks as lost would have had them all fetched again, into a log that cannot be folded.

A start still needed that disk for the blocks since its snapshot, and folds waited for it. Now a fold writes to `outgoing` on the store's own disk, and a thread of its own copies from there. Each file also stays there until the oldest snapshot has passed its bodies.
A start waits 3 s for the disk, and then runs without it. It writes there only once it has seen that the folder is its own.

That brought [B932](B932-zeros-on-the-way-to-the-eras.md) and [B933](B933-a-disk-of-eras-that-hangs-and-is-then-gone.md).

**Cost.** The bodies since the oldest snapshot are on both disks. While the other hangs, new bodies gather on the store's.

**Tests.** `a_disk_of_eras_that_hangs_holds_up_one_read_and_loses_no_block`, and `b253_a_store_starts_and_folds_its_log_while_its_disk_of_eras_hangs`, which replaces `known_b253`. The black box has the story `hung_eras`.
