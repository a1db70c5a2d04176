# B137. A needed archive that had passed over bodies voted first, and lost some that were on offer

**How it showed.** It returned 20 blocks too late, to a chain that waited for it, while 599 bodies were on offer. It lost 22 and 31 of them, and 182 and 192 if it was stopped for 20 s after its vote.

**Cause.** As in [B114](B114-an-archive-that-voted-first.md), its vote starts the pruning again, with the bodies that it comes to last. That fix covered only an archive that is in time for its next body.

**Fix.** An archive that has passed over bodies since it started, or since its last vote, takes a peer's word that the chain stands only once that peer has denied the next body that it lacks. Unless all have, no body must have come for 5 s either.
That is 150 slots if a peer that [had more](B163-waiting-for-a-dead-giver.md) has only fallen silent, or for the word of a peer with no record or store, which may be unable to vote. So it resumes only beside a quorum that has nothing more for it.
One that was only cut off or paused goes through L12 again. On a chain that moves it rejoins as before, since its peers prune with or without it. Its status says what it waits for.

On such a chain it lost whatever they pruned while it was on its way down. So `sync/rescue.rs` now works from the other end too: it asks up to eight peers where their bodies begin, and fetches upward from the oldest. No message is new, and nothing waits for it.

**Tests.** `so_has_one_that_must_pass_over_bodies_that_are_pruned_already`, in the lab's `catching_up`, with a kill, a pause and peers that are out of reach. The next has deniers that cannot vote, and its third case was the expected failure.
In `it_gets_the_oldest_bodies_before_its_upstream_prunes_them_...`, in the replica's `sync`, a follower lost 35 of the 600 on offer as it took its snapshot, and now loses 2.

**Cost.** The chain waits while it fetches up to a day of bodies, which is [B52](B52-seven-minutes-behind.md) again. At 3,000 transfers a second, a refill from one peer made 3.7 blocks a second.
A chain that needs such an archive waits 150 slots if the only holder of some bodies dies while giving them, or if it also needs a validator that has lost its store.

**Still open.** If the only holders are out of reach while a quorum goes on, they prune as they return, before they can be asked. `known_b137_it_loses_bodies_...` loses 9 of 60 so, though it fetches the oldest first.
No order of fetching mends that, and promise 5 has the archive vote. Peers could hold bodies for it, but then any validator could fill their disks.
It also loses the few that are pruned while it seeks the oldest, and more if the peer that it asks is slow or lies, or if peers prune faster than it can fetch.
Once it has voted, a later stall does not wait for it, so that promise 5 holds. An independent tester's archive, which fetched more slowly than its peers pruned, lost 107 and 121 of 519 so.
By reading, it does not wait for bodies behind one which the whole quorum lacks. Three ways in which a restart made it forget to wait are [B168](B168-a-restart-just-after-a-snapshot.md), [B169](B169-raised-marks-taken-for-a-vote.md) and [B174](B174-a-lost-store-and-a-restart.md).

**Attacked.** The first fix held the vote back until a quorum had denied a body, or none had come for three slots. An independent tester lost 109 to 172 of 399 bodies all the same: by a denial from a peer that could not vote, and by a pause of the peers.
It also held the chain for any archive that restarted while it filled in old history. So it now goes by whose word it takes.
A second tester still lost 92 to 147 bodies, where peers that could not vote made up the quorum while another was giving. Hence the 5 s.
A third lost 35 to 146 where that giver was paused, restarted or starved. It also lost 48 once to a giver that was only slow. Hence the 150 slots. A fourth found that those stalled the chain after a plain crash ([B163](B163-waiting-for-a-dead-giver.md)).
That tester also measured the rescue on real nodes, over 4 Mbit/s and with five bodies pruned a second. After its snapshot a follower lost none, for 22 to 47 before, and a validator 3 and 7, for 78. On a saturated link it gained nothing.
It lost 28 to 50 beside peers that kept fewer bodies, since it asked only whoever had given last. Hence the eight, with which another tester's lost 2 to 4. All that 18 such archives served was right.

**Found by** an independent tester of the store and catching up.

**Fixed since,** by [the keepers](95-keepers.md). Keepers hold each era for good, so there is no race to lose. All the waits above are gone. The expected failure is now a case of `an_archive_gets_bodies_whose_only_holders_are_away_while_a_quorum_goes_on`.
