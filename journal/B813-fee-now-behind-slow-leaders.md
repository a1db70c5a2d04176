# B813. `fee_now` is too low while slow leaders cut short blocks

**Fixed in part.** Found by a model, in mending [B118](B118-full-blocks-of-long-transfers.md).

**How it shows.** The node names the least fee, though block after block leaves that fee out.

**Cause.** A slot counts as crowded by its bytes, and a header does not say that its leader had no time for more.

**Fix.** If a whole slot's blocks left out a client's transfer that could have been paid, and took hardly any cheaper one, that node outbids the slot's cheapest tenth, as it does in a crowded slot.

**Left.** A node that holds no such transfer still names the least fee. The same blocks are made when leaders are quick and everybody chooses to pay more, so no rule that reads only today's headers can be right in both cases.
Naming the lowest fee that was paid would never let the fee fall again, since payers follow it. A fix needs the leader's word in the header.

**Tests.** `b813_…` and `known_b813_…` in `crates/ledger/tests/ledger/forwarding.rs`.
