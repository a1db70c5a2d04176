# B28: `/ready` was a 200 on a node that was cut off, if its clock was behind

**How it showed.** A follower whose clock was ten minutes behind lost its upstream. Twenty slots later `/ready` was a 200, and `tessel status` exited 0. So they were before the genesis.
With a clock that was ahead, `tessel status` said that nothing had been final, while blocks were.

**Cause.** The age of the last final block was the clock's slot less the block's, or zero if that was negative.

**Fix.** The node also times its last final block on the monotonic clock, and gives that as `since_final_ms`. A block that it caught up on does not count, since it may be of any age.
To be ready, the block must be recent in both ways. `tessel status` tells the cases apart, and says so where it has only the clock's word. The status page takes the greater age, and so does
`tessel_slots_since_final`, which the alert and the dashboard now use.

**Tests.** `a_node_that_stops_finalizing_is_not_ready_however_slow_its_clock` and `a_node_is_not_ready_before_the_genesis_nor_for_blocks_that_it_caught_up_on`, in the API's tests.
On real processes, `blackbox/edges/ready_with_a_slow_clock.py`.

**Cost.** After a start, a node is ready one block later. Before the genesis `tessel status` exits 3, for 0. The status has one more field.

**What was not enough.** An upstream that doled out old blocks renewed the timer with each. Refusing blocks from the clock's future left those that came in step with a slow clock, and kept a node
out of service whose clock was wrong though it was current.

**Mended again.** Every node, a validator too, draws a [challenge](B19-a-follower-in-the-past.md) at least once in a slot, and notes when. Once that is in a final block, it has all that was final by then: `since_current_ms`.
That is the greater of what the timer and the clock have counted since, as a frozen machine's timer may stand still. To be ready it must be five slots at most, whatever time the clock shows.
On links of 1.9 s it is over five slots now and then on a chain that keeps its promises, so ten will do if the clock too says that the last block is recent.

`old_blocks_in_step_with_a_slow_clock_do_not_make_a_node_ready` was the expected failure. `challenges_are_met_within_a_slot_beside_transfers_and_never_by_a_replay` shows the same of whole validators.

**What that costs.** With both a slow clock and a replay, a node stays ready for ten slots, and not five. A node whose clock is wrong may not be ready on a slow chain. Nor is one whose challenges no leader
has taken for ten slots, such as a validator that nobody hears. `tessel_slots_since_final` and the status page still go by the last block and the clock alone.

**Attacked.** No replay was found that keeps a node ready for over ten slots. A sound validator that was far from the others was at times not ready ([B108](B108-a-far-validator-is-not-ready.md)).
In the simulator, with 25 validators of which 8 withheld their trails, the age of a met challenge was at most 14 s in 400 s. On links of 1.9 s it was at most 38 s, where 40 are allowed,
so there such leaders can be expected to take a sound node out of service now and then. With those 8 down it was 22 s.

**Found by** the audit of the node from outside, at 1f00fe2.
