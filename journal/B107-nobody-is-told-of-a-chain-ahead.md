# B107. No operator was told that the chain was a day ahead

**How it showed.** Four real validators were a day ahead of their clocks ([B76](B76-booting-under-a-wrong-clock.md)), so that every transfer that was dated by a clock expired at once.
`tessel status` said `finalizing` and no more, and no log spoke of it. Nor would a log have told of a stall in that state.

**Cause.** Both went by the last final block's age, and took a block from the future for a new one.

**Fix.** If that block is over a slot ahead of the clock, the status has a `detail` that says so, and the log repeats it each minute. The log counts a stall from when the block came, if that is earlier than its date.

**Tests.** `both_ways_to_pay_work_on_a_chain_that_is_a_day_ahead` waits for those words, and `a_block_from_the_clocks_future_ages_from_when_it_came` has the stall.

**Cost.** None. `tessel status` still exits 0, since the node does its part, and no alert fires. `tessel_finalized_slot` above `tessel_slot` shows the state.

**Attacked.** An independent tester took four real validators and a follower a day ahead. The status and the log said so, the log told of a stall, and `tessel send` paid through a node that was paused for 8 s.
But `tessel send --fee` through a node that was still starting signed a transfer that had expired, 3 times of 3: a prompt "not yet" ended the wait for the chain's time. That was [B124](B124-a-transfer-dated-by-a-starting-node.md).

**Found by** an independent attack on the fixes for wrong clocks.
