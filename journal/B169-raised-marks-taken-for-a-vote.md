# B169. After `signer init`, a needed archive voted before it had its bodies

**How it showed.** It had a new disk, and its status advised that command while it had 8 of 520 bodies. It then voted within a second, and lost 190 to 232 of them, in 3 runs of 3.

**Cause.** An archive waits only for bodies that it has passed over since its last vote ([B137](B137-an-archive-that-passed-over-and-voted.md)). It took its target mark for that vote, and the command raises the mark to the head.

**Fix.** It goes by the votes in its record. One with none, which an import makes too, counts as having voted 16 rounds before its mark. So the advice is now safe at any time.

**Test.** `b169_marks_that_were_only_raised_are_no_vote`, in the replica. It failed before.

**Cost.** None beyond B137's.

**Attacked.** At first such a record counted as never having voted. An independent tester then moved an archive that was filling in old history, and the chain stood for over 375 slots. Hence the 16 rounds.

**Found by** an independent tester of the operator's tools.
