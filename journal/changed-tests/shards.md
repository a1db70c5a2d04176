# Tests that changed when leaders began to choose their relays

Their author made this list. A second reader read the list, and not the tests: the relay's share is weaker, as it says, and the rest ask what they did.

| Old | New | Why |
|---|---|---|
| `relays_share_evenly_and_differ_by_body` | `relays_share_evenly_and_accept_all_that_an_honest_proposer_deals` | No hash draws relays now. Loads still differ by one at most |
| `bodies_survive_a_third_of_the_relays_down_and_loss_on_both_hops` | The same name, sizes, loss, seed and limit | It takes its relays from a deal, and runs three times: the third answered the leader, did not, or nobody did |
| `a_relay_passes_on_only_its_own_shards_from_the_proposer_and_only_once` | `a_relay_passes_on_only_what_the_proposer_gives_it_and_only_once`, and `no_choice_of_audiences_gets_more_than_one_share_out_of_a_relay` | **The bound is looser by design:** a share is the shards over a quorum, and was over all validators |
| `a_peer_gets_only_shards_that_were_meant_for_it_and_only_while_they_are_current` | `a_peer_gets_no_more_than_it_asks_for_and_only_while_the_shards_are_current` | A peer may have any shard now |
| `a_greedy_peer_uses_up_only_its_own_allowance` | The same | Still two shares, which are larger as above |
| `nothing_is_asked_for_while_shards_are_due_but_a_trickle_delays_no_further` | The same | The silence is 100 ms, for 250. The latest time is unchanged |
| `the_search_for_a_spoilt_share_is_charged_to_its_sender` | The same | It unwraps the payer, which may now be nobody |

The lab's `flood`, `misfit_shards`, `far_future` and `mutate` now ask every recipient to relay their shards, where only the drawn relay did. `snare`, and bodies that an adversary sends directly, ask none to, where they used to avoid the drawn relay.
