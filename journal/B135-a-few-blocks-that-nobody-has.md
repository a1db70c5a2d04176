# B135. A needed validator a few blocks behind never caught up, if its peers had passed over those blocks

**How it showed.** Two of four had their stores moved aside, and came back by the last state. A third died, and the fourth started 31 blocks behind. Nothing was final in 400 slots, in 3 runs of 3.

**Cause.** Once it had given up on a body it wanted a saved snapshot, and none would be saved until it voted. It took the last state only if that was less work than the bodies.

**Fix.** A validator that has given up on a body takes the last state of a chain that stands, however near that is. So does an archive.

**Test.** `a_validator_that_gives_up_on_a_body_in_a_stall_takes_the_last_state_however_near_that_is`, in the replica's `sync/tests.rs`.

**Cost.** Its hole may be up to 255 blocks longer than with a saved snapshot.

**Left.** A follower whose only upstream has done so waits for the next saved snapshot, up to 256 blocks.

**Attacked.** The script then resumed in one slot, and in three with an archive. The random returns of [B130](B130-a-needed-archive-behind-a-pruned-body.md) found nothing.

**Found by** an independent tester of the operator's tools.
