# Tests that changed with the outbox

| Test | Change | Why it is as strict |
|---|---|---|
| `an_order_by_a_key_that_has_been_replaced_is_given_back` | It expects the refusal from the block that replaces the key, and not up to four blocks later | The same refusal comes sooner, and only once |
| `b1420_…` | None. But its first signing has now left the pool before the second comes | A new test has the account's signature replace one that is still held |
| `nothing_leaves_without_a_word_…` | Its body is shared with a test in strict lanes | It has the same seeds, draws and assertions |
| `a_node_that_is_behind_forwards_at_once_…` | It no longer expects the transfer to go before the node has caught up, and expects it to go afterwards | Sending by an old state was [B2008](../B2008-judged-by-an-old-state.md). Its answers and their times are as before |
| The two of B173 | A refused transfer must not be in the pool. One that was accepted before stays `pending` when its repeat is refused | The promise was that no look-up says 404 of a transfer that the node holds. Those are the only two cases left |
| `b1404_a_replacement_is_dated_before_…` | It has gone with [the dating](../751-the-dearest-rival.md) | `b2033_a_cancellation_wins_a_stall_at_whichever_node` tests its promise on whole replicas |
| The lanes' `Net::post_parcels` | Its serial numbers are in the range of fresh transfers | The lowest range now marks replacements, which these are not |
| `b1420_…` in the ledger's `settings` | The block that replaces the key gives the old signing back | The new signings are still taken and sent, and the old one refused |
| `blocks_pay_and_hash_as_a_plain_list_does` | Its plain list follows C2, with rivals and waiting, and not only the given order | It has the same draws, and demands the very same transfers and roots |
| `World::build` in the ledger's `settings` | Where rivals differ in their fees, the one that lost in the given order is left out of the batch that must make the same body | Every other entry is compared as before, and the whole batch must still make a valid block |

**Read again** by an independent test, by a model, which found six of the first seven rows as strict as before. The API's test of B173 had lost its look-up while the node is catching up, and has it again.
