# Tests that changed with the forwarding

A second reader read this list, and not the tests. The last row makes the simulator kinder to overloaded leaders than it was. No simulated fault test's seed, load or bound changed.

| Test | Was | Is | Why |
|---|---|---|---|
| `a_burst_is_paced_and_repeated_with_back_off_until_its_proposer_answers` | Repeats after 0.5, 1.5, 3.5 and 7.5 s | After 0.01, 1.01, 3.01 and 7.01 | A later acknowledgment shows the loss at once |
| `a_busy_leader_is_sent_nothing_twice_but_the_newest_datagram` (B73) | Took the first 100 datagrams for the first sending | Requires that the first 0.4 s hold the 700 transfers. The rest is the same | A datagram holds more than seven |
| `a_far_node_spends_its_allowance_on_what_is_not_on_its_way` (B116) | Each round had the next 64, and the first again after four | Each round has the next 64, and what fewer than two unseen turns have | A node no longer counts missed rounds. That a block's lack has it sent again is in `what_a_leader_got_in_time_goes_to_the_next_as_a_spare_and_to_no_more_until_a_block_lacks_it` |
| `challenges_go_to_the_leaders_of_the_first_rounds_whose_blocks_are_unseen` | About transfers | About challenges | Only they still use that code |
| `a_batch_of_transfers_is_bounded` | Two lists of 64 | One | There is one |
| The simulator's `transfer_ns` | Charged for each transfer that was acknowledged | For each that is not a spare, taken in or not | There is no acknowledgment to go by. A spare that turns out to be needed is not charged |
