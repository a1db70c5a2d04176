# B813. `fee_now` is too low while slow leaders cut short blocks

**Fixed in part.** Found by a model, in mending [B118](B118-full-blocks-of-long-transfers.md).

**How it shows.** The node names the least fee, though block after block leaves that fee out.

**Cause.** A slot counts as crowded by its bytes, and a header does not say that its leader had no time for more.

**Tried, and undone.** If a whole slot's blocks left out a client's transfer that could have been paid, and took hardly any cheaper one, that node outbid the slot's cheapest tenth. An independent test, by a model, showed that any transfer on links of 1 s then looks left out. Beside one stranger with a high fee, `tessel send` burned 110 where 1 would do.

**Fix.** A node that [refuses a fee](375-refusing-early.md) for its backlog names one more. That is never a fee too high, since it would not take a lower one. A few transfers that were left out raise nothing, and a few high fees in a backlog do not set its price.

**Left.** For a node that holds no backlog, the same blocks are made when leaders are quick and everybody chooses to pay more, so no rule that reads only today's headers can be right in both cases.
Naming the lowest fee that was paid would never let the fee fall again, since payers follow it. A fix needs the leader's word in the header.

**Tests.** `b813_…` and `a_few_dear_transfers_…` in `crates/ledger/tests/ledger/backlog.rs`, and `known_b813_…` in `forwarding.rs` beside it.
