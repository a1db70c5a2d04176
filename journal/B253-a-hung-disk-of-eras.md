# B253. A hung disk of eras keeps a node from serving its peers

**In part.** Found in [entry 116](116-disks-as-an-operator-meets-them.md), on real processes with two cores.

**Cause.** Reads of old bodies run on the workers' background places, of which two cores have one. Serving peers and restoring a state waited behind a read that never ended. `/health` watched only writes.

**Fix.** Each read of an era's file has a thread of its own, and is given up after 10 s. Until it ends, all others fail at once, `/health` and old blocks answer `busy`, and the node vouches for no era that it has not just looked over.

A lane of workers for eras was not enough, since any request for shards may turn out to need an era. Counting the blocks as lost would have had them all fetched again, into a log that cannot be folded.

**Left.** A node cannot start without that disk, which may have the blocks since its snapshot. A start now gives up after 30 s and names it, where it waited in silence. And the log grows while folding waits. The fix has not been tried on a real disk that hangs.

**Test.** `a_disk_of_eras_that_hangs_holds_up_one_read_and_loses_no_block`, `b253_a_start_gives_up_on_a_disk_that_does_not_answer_and_names_it`, and for what is left `known_b253_a_start_needs_the_disk_of_eras`.
