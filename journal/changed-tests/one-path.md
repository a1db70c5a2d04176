# Tests that changed when lanes became the only path

[The second reading](#the-second-reading) is near the end. A name that ends in `…` stands for the one test that begins so.

## Weaker, or with no successor

| Test | Promise | Now |
|---|---|---|
| `a_busy_wallet_that_pays_more_is_first_on_a_parent_that_is_not_final` | A higher fee is first, though the leader lacks the earlier nonces | **Weaker.** The wallet has paid eight transfers before. Without that credit the pool does not believe its fee, and no leader sorts a block |
| `b679_claimed_fees_keep_nobody_out_of_a_lanes_first_burst` | Claimed fees keep nobody out | **Weaker.** `b679_claimed_fees_keep_nobody_out_of_the_first_release` has the same transfers, but lanes that are not crowded. In crowded lanes a run that can be paid goes first by its fee |
| `known_b520…`, `known_b268…` | Open bugs | **No successor.** What they counted is gone, and the bugs stay listed |
| `known_b828…` | An open bug | An ordinary test of the same runs. The bug stays listed |
| `a_busy_wallets_node_loses_nothing_while_the_core_is_away…` | A leader's inbox drops no transfers | **No successor.** A node's parcels bypass that inbox, and are repeated until they are answered |
| `a_ping_does_not_wait_for_a_backlog_of_forwarded_transfers` | A leader under a backlog still answers | **No unit test,** for the same reason. `b828_starved_hosts…` covers the outcome |
| `the_rules_are_shown_about_how_many_bytes_the_pool_would_take` | The estimate is near | **No successor.** The rules are given the batches' real bytes |

## Replaced

| Tests that went | Promise | Successor |
|---|---|---|
| `an_accepted_transfer_goes_to_each_coming_leader…`, `a_proposer_added_for_a_slot…`, `renewing_skips…`, `a_transfer_that_can_be_paid_is_renewed…`, `a_steady_wallets_whole_backlog…`, `transfers_that_are_parked_within_credit…` | What is accepted is sent until it is paid or fails | `an_accepted_transfer_goes_to_the_lanes_again_and_again…`, `nothing_leaves_without_a_word_and_all_that_can_be_paid_is_in_the_end` |
| `a_burst_whose_first_leader_fails…`, `a_burst_is_sent_again_whole…` | A lost burst goes again whole | `a_burst_that_a_packer_has_lost_goes_again_whole` |
| `a_transfer_behind_a_gap_rests…`, `offering_a_parked_transfer_again…` | A gap costs four sendings | One: `a_transfer_behind_a_gap_is_spread_once…`, `offering_a_parked_transfer_again_does_not_have_it_spread_again` |
| `a_backlog_drains…without_swamping_a_proposer` | 360,000 in 16 blocks | The same backlog and bound, and each is spread once |
| `what_a_leader_is_sent_after_a_stall…`, `a_backlog_does_not_go_from_leader_to_leader…`, `a_far_node_spends…`, `while_blocks_are_crowded_a_new_transfer…`, `a_swamped_leader…` | A backlog swamps nobody | `while_the_lanes_are_crowded_few_go_and_a_higher_fee_passes_those_that_wait` |
| `forwarding_goes_by_fee…`, `a_wallet_that_has_changed_its_node…`, `b679_a_payroll…`, `b682_…`, `b942_…`, `a_transfer_is_forwarded_again_once…` | Order and completeness | Their namesakes in `release.rs` and `crowding.rs` |
| `all_that_is_sent_during_a_round_trip…`, `what_finds_no_room…`, `what_still_waits_when…`, `more_is_under_way…`, `b1011_…`, both `b1344_…`, `a_transfer_is_sent_again_at_once_if…` | B119, B151, B1011 and B1344 | `replica/src/mempool/tests/following.rs`, and `node/src/runtime/upstreams/tests.rs` for the calls |
| `a_transfer_costs_under_three_datagrams_and_two_checks`, `a_leader_checks_nothing_after_its_cut…`, `a_former_leader_spends_nothing…` | Under one wasted check for each transfer | `a_transfer_reaches_a_packer…`. It has 30 validators at the same load for each, since 16 send no parcels |
| `a_burst_is_paced…`, `a_busy_leader_is_sent_nothing_twice…`, `a_datagram_is_sent_again…`, `a_restart_is_taken…`, `what_stays_missing…`, `only_a_busy_node_echoes…` | Losses cost little | `a_busy_wallet_does_not_fall_behind_on_lossy_links`, unchanged |
| `a_peers_transfer_is_acknowledged…`, `one_batch_is_checked…`, `a_peer_whose_signature_is_false…`, `fees_that_cannot_be_paid…`, `two_batches…`, `a_transfer_whose_nonce_is_used…`, `hostile_peers…`, `a_wallet_without_credit…`, and the six of `unchecked.rs` | A peer takes neither others' checks nor their room | P3 and P7, in `lanes/tests` and `lab/tests/hostile_lanes.rs`, and `fees_that_are_never_paid_do_not_starve_a_busy_wallet`. These are not one for one |
| `a_batch_of_transfers_is_bounded`, `a_batch_reads_back…`, `a_transfer_is_forwarded_with_its_age…` | A message is bounded, and reads back | `ledger/tests/ledger/batches.rs`, and the limit on a lane's message |
| The seven of `dissemination/tests/parts.rs`, `work_on_parts…`, `b819_…`, `an_early_part…`, `a_draft_that_is_filled…`, `a_leader_drafts…` | Unsigned hints change no verdict, and cost bounded work | `false_parts` now lies about outlines. The tests of validity compare `assemble` with `apply` |
| `known_b60…` twice, `colluders_cannot_spend…transfers` | The bound of 0.5 s | The same for shards. A backlog of 160 now keeps it, and one of 219 does not |
| `known_b191…` | An open bug | `b191_full_cores_pay_as_much…`, of the same runs |

## Gone with what they described

Peers' transfers in the pool (`peers_transfers_are_forgotten…`, `a_peers_transfer_is_as_old…`, `a_peers_transfer_is_forwarded_if…`, `b550_…`), spares (three tests), and serial numbers in the inbox (two).

## Changed in passing

| Test | Change |
|---|---|
| The ledger's tests of the pool | A block is what `Draft::take` makes of what the pool releases. All transfers come from clients |
| Tests that only needed a body | They use `Draft::add` |
| `a_proposer_gets_no_more_relayed…` | One body, and not seven |
| The inbox's tests of turns | History stands in for the lane that went |
| `b1130_…` | Its hosts are 64 times slower, and not 32, and clients' transfers cost the core nothing extra. Otherwise no sweep reaches a pool while its deposit is late |
| `fees_that_are_never_paid…` | It counts the claims that pools accept and that parcels carry, where it counted those that were forwarded. Its bounds are the same |
| `transfer_ns` | It is charged for clients' transfers and parcels |
| `lab/tests/planted` | They name the slots' bytes that they had, since they plant sizes |
| `relays_that_return_their_shards…` | It runs under rules 7, where shards are still short, and also under the newest |
| Every lab test that names no rules | It has the newest rules and slots of 32 MB. The meter's bounds that go by a slot's bytes grow with them, but those of history only to 16 MB |
| Two planted bugs | One accepts a transfer that the pool has not taken, and one starves ten wallets in `Draft::take` |

## The second reading

It covered the table of weaker tests.

| Test | Finding |
|---|---|
| `b679_claimed_fees…` | It could not fail, since one release had room for everything. It now also runs in crowded lanes. Claims behind a gap pass there. A run that one rival can void does not, which is [B1485](../B1485-claims-in-crowded-lanes.md) and an expected failure |
| `a_busy_wallet_that_pays_more…` | The product is weaker here. A wallet that has never paid is first only once its earlier nonces are final. `a_new_wallet_that_pays_more…` has the old transfers, and holds it to that. To believe such a fee sooner, a pool would have to read blocks that are not final |
| `a_busy_wallets_node_loses_nothing…`, `a_ping_does_not_wait…` | Parcels never enter the core's inbox. They wait for the lanes' machine, whose two tests in `node/src/runtime/shares.rs` give a peer room for 3,800 messages while it stands still, for 640 before, and bound the time that floods take from the thread that receives votes |
| `known_b520…`, `known_b268…` | They showed faults of code that is gone, and promised nothing. Both bugs still have no test |

## Changed after that

A second reader has checked three. The black box's forgery is one byte over the slot with its header, as it was. `known_b852_…` allows the same quarter of twelve times as many seeds, with the same bound on each.
`known_b54_…` still fails if no run is late. [The third reading](#the-third-reading) has the other rows.

| Test | Change |
|---|---|
| `the_chain_goes_on_after_blocks_that_are_final_at_once…`, and the `known_b850_…` beside it | `no-snapshot` expected the returning validator to take a snapshot. It now executes its 76 small blocks in 0.2 s instead, which is right but leaves the lost snapshot untried. So the story's peers prune their bodies, and it must take one. The story is also played without pruning, and there without that one expectation |
| `operators_change_the_beats…` | The guide whose command it runs now says 32 MB |
| `b1320_a_generated_client…` | It also calls the route of an order |
| `schemathesis_finds_no_error…` | It found that the description allowed order numbers from 2^63 on, which the route refuses. For a while it accepted a 400 there. The description now has the true bound, and that exemption is gone |
| The black box's forgery of a body that overfills a slot | It goes by 32 MB, and not 8 |
| `known_b852_…` | Seeds 6 and 7 of eight could be late by up to 2 s. Newer rules draw other leaders, and now 0, 1 and 4 are. It now plays 96 seeds, of which a quarter may be late by as much. Release 0.3.0 has 14 late, and this one 18 |
| The three `known_b59_…` | Their runs keep every promise, and are ordinary tests now. Two have successors with more load or slower processors |
| `blocks_shrink_with_lasting_slowness…` | After three lost rounds a block is smaller than it was |
| Every simulated leader that pushes a body | It is charged for coding that body, and no longer for all the batches that it holds |
| `a_third_that_relays_nothing…` | **Weaker.** Validators may now ask for shards, since repair is part of lanes. Its old run loses rounds, and is `known_b1490_…` |
| `relays_that_return_their_shards…` | Voters that hold the batches ask for no shards, so its proof that the attack bites failed. A fifth run has a colluder keep batches from the voters, and there they must ask |
| `known_b54_…` | Its eight seeds are in time now. It searches the same rows from the same first seed until a run is late |
| `known_b850_a_power_cut_waits_for_a_validator_whose_link…` | Seed 15355 is in time again, so `strict_those_seeds…` plays it with nobody vouching, as it first did. B850 has other tests |
| `random_scenarios_keep_every_promise…` | Its 500 seeds keep every promise, but none reaches a fork by surround votes. It then goes on to later seeds that have twins, until one does. Four of the first five sets of 16 have one |

## The third reading

It covered the rest, by reading the old tests beside the new.

| Tests | Finding |
|---|---|
| `a_third_that_relays_nothing…` | **Weaker, and so is the product,** as its row says. The old run is kept whole as the known failure |
| `a_tenth_more_replaces…` | **Weaker, and not listed above.** It required that only the winner was sent again. It now requires that the winner is first, since the pool releases the outbid rivals too |
| `a_backlog_drains…` | The bound of 16 blocks is the same. **That each is spread once can hardly fail,** since the test never has the pool review what it packed. The bound on what one block is offered is gone |
| `fees_that_are_never_paid…` | The waits have the same bounds. Its proof that the attack bites now counts what pools accept, which holds even if no claim reaches a packer |
| The meter | **Weaker, and not listed above.** It charged a peer for the checks of its transfers. It charges nobody for the lanes' jobs, and of their messages only for shards, repairs and greetings. So it would not have seen B1594's requests |
| The six of `unchecked.rs`, and the others of that row | Not one for one, as it says. [Entry 628](../628-a-second-reading-of-the-checker.md) has two attacks that their successors lack |
| `b1130_…`, `b191_…`, the three `known_b59_…` | Fair. The first still needs 100 refusals, and the runs that once showed B59 and B191 must now keep their promises |
| `relays_that_return_their_shards…`, `no-snapshot`, seed 15355, `random_scenarios_keep…`, `schemathesis_…` | Stricter. Each keeps its old runs and assertions, but for the one expectation that its row names |
| `b679_a_payroll…`, `b682_…`, `b942_…`, the bursts, the gaps, and the order of release | As strict, for rules that now send once. `b942_` no longer has full blocks, and goes by the order alone |
| `blocks_shrink…` | As strict. It pins other values |
| `following.rs`, `batches.rs`, `false_parts`, `known_b60…`, `b1320_…`, `operators_change…` and the two planted bugs | Not compared line by line |
