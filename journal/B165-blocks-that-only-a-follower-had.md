# B165. Where only a follower had the lost blocks, the guide led to giving them up

**How it showed.** All four validators had stores from a backup, and an archive that followed them had every block. The chain stood, since validators fetch nothing from followers. Their status led to the step that voids receipts.

**Cause.** The guide and the status spoke only of a validator's own store.

**Fix.** That step first has a follower's store copied to a validator. The tester's chain then went on within 6 s from the last receipt, in 2 runs of 2.

**Test.** The same as for [B164](B164-a-restore-that-raced-the-unit.md).

**Cost.** None.

**Attacked.** An independent tester did so with four kinds of follower. In 31 of 42 runs the chain went on with its last receipt. In the others the follower was a block short too, which leaves the rest of the step.

**Found by** an independent tester of the operator's tools.
