# B137. A needed archive that had passed over bodies voted first, and lost some that were on offer

**How it showed.** It returned 20 blocks too late, to a chain that waited for it, while 599 bodies were on offer. It lost 22 and 31 of them, and 182 and 192 if it was stopped for 20 s after its vote.

**Cause.** As in [B114](B114-an-archive-that-voted-first.md), its vote starts the pruning again, with the bodies that it comes to last. That fix covered only an archive that is in time for its next body.

**Fix.** An archive does not resume in a stall while passed bodies are still coming. That ends once a quorum lacks the next, or none has come for three slots. It holds after a restart too.
One that was only cut off or paused goes through L12 again. On a chain that moves it rejoins as before, since its peers prune with or without it.

**Test.** `so_has_one_that_must_pass_over_bodies_that_are_pruned_already`, in the lab's `catching_up`, with a kill and with a pause.

**Cost.** The chain waits while it fetches up to a day of bodies, which is [B52](B52-seven-minutes-behind.md) again. At 3,000 transfers a second, a refill from one peer made 3.7 blocks a second. An archive with an old gap resumes up to three slots later.

**Found by** an independent tester of the store and catching up.
