# Tests that changed with the keepers

Each old one tested a wait or a fetcher that [is gone](../95-keepers.md). New names are in the lab's `keepers`, or the replica's `sync/backfill.rs`.

| Old | New | Why |
|---|---|---|
| Lab: `a_needed_archive_has_every_body_before_its_votes_let_its_peers_prune`, `so_has_one_that_must_pass_over_...` | `a_needed_archive_votes_at_once_and_loses_no_body_by_that` | It asks for every body since the genesis, a vote within 10 s, and every promise. The case in which peers pause is in the next row |
| `so_has_one_that_a_quorum_denies_...`, `known_b137_...` | `an_archive_gets_bodies_whose_only_holders_are_away_while_a_quorum_goes_on` | The same four sets of faults, run 40 s longer. It asks for every body, and not only for those still on offer |
| `so_has_one_whose_deniers_have_passed_over_bodies` | `an_archive_that_is_away_while_every_other_disk_is_lost_in_turn_...` | There every peer has passed over bodies |
| `b168_an_archive_that_restarts_far_behind_...` | `an_archive_that_restarts_just_after_its_snapshot_...` | It must end whole, and keep every promise, which the old one did not check. **Its load was cut after a failure:** see below |
| `b163_an_archive_does_not_wait_...`, `an_archive_that_restarts_on_its_way_back_...`, and the unit test `known_b163_...` | `an_archive_that_lacks_bodies_never_holds_the_chain_up` | Two more moments of death, 8 s in place of 20, and it must end whole |
| Unit tests `known_b52_...`, `b169_...`, `b174_...`, `an_archives_patience_...`; the node's `an_archive_takes_a_gap_that_its_store_has_not_dated_...`; `each_reported_block_prunes_...` | The rows above | They read fields that are gone |
| `a_follower_gives_up_on_a_body_only_when_every_upstream_has_denied_it` | `..._or_30_slots_after_one_has` | **Weaker, by design.** A follower gets such a block for its clients afterwards |
| `an_archive_gives_up_history_only_when_...`, `an_archive_waits_an_hour_...` | `an_archive_waits_for_no_silent_upstream_and_takes_its_bodies_when_it_returns` | The same holes in the end |
| `an_archive_does_not_wait_for_an_upstream_that_is_held_up_...` | `a_follower_waits_only_30_slots_...` | An archive now waits as long as any follower, which is longer than the slot that it did |
| `it_gets_the_oldest_bodies_before_its_upstream_prunes_them_...` | `it_gets_every_body_through_an_upstream_that_fetches_on_its_behalf_...` | It allowed ten to be lost. Now none may be |
| `it_fetches_what_any_upstream_still_has_...`, `it_fills_every_gap_...` | The same | The first waits for the archive to stop answering `busy`, where it waited for `catching_up` to end, and gaps are logged by era. A body that turns up may wait for the next try, which is 150 slots as before |
| `it_puts_together_nonces_...` | `a_client_gets_a_pruned_block_..._though_a_third_of_its_pages_are_lost`, in `cluster` | Only validators use pages now |
| `a_peer_that_names_a_body_and_withholds_...`, `a_peer_that_drips_bodies_...` | `a_peer_that_offers_bodies_...`, `a_peer_that_drips_bodies_delays_...` | The same lies in the new messages. The first also bounds the requests |
| `storm`: an archive never takes a snapshot; `random`: it has no hole once it is level | Each waits, within its old limit, until the archive has every body that any peer has | |
| `gaps`: `certificates_that_nobody_has_...` | The same, on a chain that is not far enough ahead for a snapshot | An archive that is far behind now skips certificates as others do |
| `planted`: a block older than `keep_bodies` may be in no store | It may not | Stricter |
| `planted`: `the_excuse_covers_what_real_nodes_do` | `real_nodes_need_no_excuse_...` | Every client now gets its receipt |
| `planted`: `a_block_that_was_in_no_store_...` | It also takes the block off the keepers' disks | They explained it away |
| The planted bug that loses all bodies but the last ten | Three bugs of pruning | |

**The cut load.** The new test of B168 first kept 100 transfers a second going through a stall, on a link of 1 Mbit/s, and checked every promise. It failed, and so did 3 of 6 seeds with history's
fetching switched off. Its load now ends as the archive returns. The failure is in [95](../95-keepers.md#still-open), and is now `known_b245`.

The second reading is in [archives.md](archives.md).

## The traces' `crashing` scenario

It says that an empty disk catches up by snapshot, and forced that by pruning. Validators now keep history, so it caught up by blocks, and the replay rightly failed: no run had a `skipped` event.
The disk is now wiped after 34 s, and not 22, when the chain is over 512 blocks long. It took a snapshot on each of four seeds. Smaller limits did too, but real nodes refuse those.
A second reader found it as strict, though the replay requires `skipped` of some run, and not of this one.
