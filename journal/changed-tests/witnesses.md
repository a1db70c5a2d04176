# Tests that changed with the wait for witnesses

[Entry 330](../330-waiting-for-witnesses.md) has the rule. No limit was loosened, and no timing, workload or seed changed.

Each test in the first table kept its name and limits, and now has operators who vouch. Its scenario is also played unchanged, as an expected failure that allows [B850](../B850-a-wait-for-witnesses.md) and no other breach.

| With vouching | Unchanged |
|---|---|
| `catching_up`: `the_chain_goes_on_after_blocks_that_are_final_at_once…`, `a_snapshot_that_every_peer_passed_over…` | Two `known_b850_` beside them |
| `clocks`: `a_bare_quorum_whose_clocks…`, `a_larger_bare_quorum…`, `a_quorum_whose_slow_clocks…`, `a_chain_that_is_a_day_ahead…` | `known_b850_a_bare_quorum_that_boots_with_wrong_clocks_waits` |
| `epochs`: `b243_…` | `known_b850_a_bare_quorum_that_starts_across_a_handover_waits` |
| `lateness`: `five_restarts…`, `three_power_cuts…`, `after_a_power_cut_of_all…`. The last has lost its allowance for listening | `known_b850_power_cuts_beside_the_dead_or_the_silent_end_in_a_wait` |
| `reseating`: `a_bare_quorum_changes_a_key…` | `known_b850_a_bare_quorum_that_loses_power…` |
| `cluster`: `a_starter_fetches_the_head_of_its_peers…`, and `b825_…`, which was an expected failure | Two `known_b850_` beside them |
| `forks`: `an_old_disk_that_is_slow_to_catch_up…`. Its disk is old, so its operator takes the risk | `known_b850_an_old_disk_of_three_waits_for_the_third` |
| `restarts`: the last script of `an_old_disk_signs_no_conflict_in_any_form` | The same test plays both, and requires the wait |
| `Timed.tla`: "a restart with no mirror" | "known B850" |
| The story `slow_restarts_vouched` | `slow_restarts_rebooted` |

| Other change | Why |
|---|---|
| The lab's checker keeps its own account of who is sure. Where a quorum lacks witnesses, it reports `Promise::Witnesses`, and counts five slots from the end of that wait. `explore` plays each such seed again with vouching, and that run must keep promise 5 | The random tests met B850 |
| `a_quorum_whose_slow_clocks…` allows blocks dated in the past for 20 s, where it allowed 20 of them | That count stood for 20 s, at one block a second. With twenty beats there are three, which the 11 s of listening hid |
| Two expectations of a run's end are not judged if it ends in that wait | They only repeat it |
| The checker holds more restored validators to covering their earlier votes | The rule promises more |
| The lab's founders are set up as `init` does it. Its Byzantine validators, and the black box's copies of a key, take the risk | They could otherwise not bring about the forks that the tests need |
| `known_b01_a_third_of_exact_images…` and `known_b01_a_copy_passes_for_an_image…` are ordinary tests | Mended |
| `l12_listening.txt` has lost its cases of 11 s, and `l12_late_founders.txt` asks twice | The rule changed |
| Both `known_b122_` tests count three validators in doubt, and not two | The one without a store has no mirror either, and now waits too |
| `Restarts.tla` takes the risk | It shows what holds without the gate, which only adds a condition |
| `any_number_of_wrong_clocks_costs_only_time` does not judge the wait | It never judged promise 5 |
| A test in `no_case_left`, and transcripts, take `Behind` where they took `NoRecord` | Neither vouches for anything |
