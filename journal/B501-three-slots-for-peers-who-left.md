# B501. A needed member waited three slots for peers who had all left

**Fixed.** It broke promise 5 in 10 of 19,656 scenarios with seats ([167](167-forty-thousand-scenarios.md)).

**Cause.** A member that is epochs behind knows only the members of its own epoch. If those have left or are down, it turns to its upstreams. It did so after three slots, which is 12 s of the 20 that are promised.
The others had rebooted, so it then also listened for up to 11 s.

**Fix.** It waits one slot, unless a peer has shown a finalize certificate beyond its anchor. Any peer in a later epoch shows one within a round trip (E7). In the test it turns away after 4 s, where it took 12.

| Option | Why not |
|---|---|
| Turn away if nobody is heard at all | Two that return together hear each other |
| Half a slot | A promised round trip takes nearly a whole one, so on slow links it would leave peers that are about to answer |

**A second fault.** Each change of link forgot whom the node distrusted. In seed 9211439 one liar so made more signature checks fail than its bound allows. `Peers::relink` now keeps both lists.

**Tests.** `b501_a_needed_member_whose_peers_have_all_left_turns_to_its_upstreams_in_time` and `a_lying_member_is_still_distrusted_after_a_spell_of_following`.
