# B174. A needed archive that had lost its store lost bodies, if it was restarted while it fetched them

**How it showed.** It had kept its record, as the guide says. After a plain restart it voted within a second, and lost 178 and 183 of 520 bodies.

**Cause.** Only its memory said that it had just passed over them. After a restart it compared their rounds with that of its last vote, which was later.

**Fix.** This was the third flaw in that guess ([B168](B168-a-restart-just-after-a-snapshot.md), [B169](B169-raised-marks-taken-for-a-vote.md)), so the store now says it: the write of a snapshot notes the present round. The archive waits until it has voted in a later one, or has all that is on offer.

**Test.** `b174_an_archive_knows_after_a_restart_...`, in the replica. It failed before.

**Cost.** One more key in the store. An archive that is upgraded in a stall, or made of a pruned node then, first fetches what is on offer.

**Attacked.** An independent tester lost as many where an older release had taken the snapshot. A start now dates such a gap, and `an_archive_takes_a_gap_...` in the node's `cluster` shows it.

**Found by** an independent tester of the operator's tools.
