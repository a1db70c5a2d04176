# B813. `fee_now` is too low while slow leaders cut short blocks

**Fixed in part.** Found by a model, in mending [B118](B118-full-blocks-of-long-transfers.md).

**How it shows.** The node names the least fee, though block after block leaves that fee out.

**Cause.** A slot counts as crowded by its bytes, and a header does not say that its leader had no time for more.

**Tried, and undone.** If a whole slot's blocks left out a client's transfer that could have been paid, and took hardly any cheaper one, that node outbid the slot's cheapest tenth. An independent test, by a model, showed that any transfer on links of 1 s then looks left out. Beside one stranger with a high fee, `tessel send` burned 110 where 1 would do.

**Fix.** A node that [refuses a fee](375-refusing-early.md) for its backlog names one more. That is never a fee too high, since it would not take a lower one. A few transfers that were left out raise nothing, and a few high fees in a backlog do not set its price.

**Left, and why the blocks cannot tell.** Take a node that holds nothing, such as an idle follower, on two chains. On one, slow leaders pay a few transfers of a backlog at a fee of 7. On the other, quick leaders are offered just those few.
The blocks are the same, so the node names the same fee on both. On the first, nothing under 8 gets in soon. If it names 8 on the second, payers who follow it make the same blocks at 8, and it must name 9: the fee rises for ever on a chain with room.
So a fix needs more than today's blocks: the leader's word in its header, which is a new version of the rules, and lets any leader raise the fee.

**Tests.** `b813_…` and `a_few_dear_transfers_…` in `crates/ledger/tests/ledger/backlog.rs`. In `forwarding.rs` beside it are `known_b813_…`, and the two chains, as `the_same_blocks_are_made_…`.
