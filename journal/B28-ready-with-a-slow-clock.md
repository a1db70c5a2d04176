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

**Mended again.** An upstream that doled out old blocks renewed the timer with each, and a block from the clock's future counted as new. A node is now not ready while its last final block
is over five slots ahead of its clock, and `tessel status` says to set the clock: `blocks_from_a_nodes_future_do_not_make_it_ready`. So a node whose clock is that slow is never ready, though it may be current.

**What is left.** Old blocks that come within five slots of a slow clock: `known_b28_old_blocks_in_step_with_a_slow_clock_make_a_node_ready`. If the clock was slow from the start, that cannot be told from
the past itself, as in [B19](B19-a-follower-in-the-past.md). If it was set back later, the timer shows that the blocks come late. But it shows the same after everyone's clocks were ahead and have been set right,
and a rule that went by it would then keep every node out of service until it was restarted.

**Attacked.** An independent attack reran the script, which held, and the tests of the SDK, the bridge, the proxy and the pages, none of which needs the old readiness. By reading, an upstream that doles out old blocks can renew those five slots for as long as they are within five slots of the slow clock, or ahead of it. That led to the second mend.
