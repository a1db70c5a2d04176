# B163. An archive returned, another validator died, and the chain stood for 150 slots

**How it showed.** Of four, an archive came back too late for a body, and one of the others was killed before it had rejoined. It soon had all that was on offer. Nothing was final for 152 slots, in 2 runs of 2, and its status only said that it had just started.

**Cause.** A mend of [B137](B137-an-archive-that-passed-over-and-voted.md) waited that long for any silent peer that had ever given a shard. On a chain that moves, all have.

**Fix.** It waits so only for one that has given part of a body which all who have answered lack, or of any body while the chain already stood. Its status now says what it waits for.

**Test.** `b163_an_archive_does_not_wait_for_a_dead_peer_...`, in the lab's `catching_up`. Two of its three kills stalled before. The replica's `known_b163_...` has the peer that gave in a stall.

**Cost.** A peer that has more, and dies while the chain moves before it has shown that, gets 5 s. What it prunes as it returns is lost, which is the open part of B137.

**Attacked.** An independent tester's chain then resumed in two slots. But the first fix lost 23 to 56 bodies that had been kept before, where their only holder was paused early in a stall. Hence the second condition.
Another tester's reruns then lost none.

**Still open.** By that condition, a peer that dies while it gives in a stall holds the chain for 150 slots, even if it had no more than the others. That tester's chain waited 153. It cannot be told from the holder above.

**Found by** an independent tester of the core.

**Fixed since,** by [the keepers](95-keepers.md). An archive no longer waits for any peer before it votes. `an_archive_that_lacks_bodies_never_holds_the_chain_up` is the test.
