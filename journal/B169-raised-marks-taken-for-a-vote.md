# B169. After `signer init`, a needed archive voted before it had its bodies

**How it showed.** It had a new disk, and its status advised that command while it had 8 of 520 bodies. It then voted within a second, and lost 190 to 232 of them, in 3 runs of 3.

**Cause.** An archive waits only for bodies that it has passed over since its last vote ([B137](B137-an-archive-that-passed-over-and-voted.md)). It took its target mark for that vote, and the command raises the mark to the head.

**Fix.** It goes by the votes in its record. So the advice is now safe at any time.

**Test.** `b169_marks_that_were_only_raised_are_no_vote`, in the replica. It failed before.

**Cost.** An imported record has no votes either. So in a stall, an archive that has just moved first fetches all that its peers have of any gap, however old.

**Found by** an independent tester of the operator's tools.
