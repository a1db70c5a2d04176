# Tests that changed with the wait for witnesses

[Entry 330](../330-waiting-for-witnesses.md) has the rule. No timing, workload or seed changed.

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
| The lab's checker keeps its own account of who is sure. Where a quorum lacks witnesses, it reports `Promise::Witnesses`, and counts five slots from the end of that wait. `explore` plays each such seed again with vouching, and that run must keep promise 5 unless disks were lost | The random tests met B850 |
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
| In `Cluster.tla` and the transcripts a validator is sure unless they say otherwise. Drills make founders sure | They are of other rules |

**A second reader, a model, refused the first form on four points.** Each was then changed, as below. The changes have had no second reading.

| Objection | Now |
|---|---|
| A vouched validator does not sit out, so the twins no longer guarded B79, B83, B103 and B243 | Those tests and `Timed.tla` are played a third time, with operators who take the risk |
| The checker gave ten slots where liars or slow validators answered after all | A wait that ends with no further fault is judged from its beginning, as before |
| `explore` also excused the wait in its vouched run | It does so only if disks were lost |
| `slow_restarts_rebooted`, `Timed.tla` and the test in `forks` would have failed alike for any cause | Each requires the wait itself. The story then vouches, and goes on |

Two remarks stand. The checker takes the nodes' word on when they became sure, so only fixed tests would notice if they never did. And the exhaustive scopes of `Witnesses.tla` are so short that a validator becomes sure again only if the answers showed no certificate. The longer ones are random walks.

Two more changes have had no second reader. `lopsided.json` heals at 7 s, where it was 6: by chance neither side could go on after the earlier moment, so its planted bug no longer showed. And `the_shape_is_checked` takes 8 for the first unknown version of the rules.

## An upgrade in a stall, from a release with no mirror

`cargo xtask operate` was first run some time after the rule landed, by an independent check, by a model. `upgrade_stalled` from 1f00fe2 then failed on seed 724822: three of four were upgraded with the fourth dead, and waited for witnesses. That release wrote no mirror, so leaving it cannot be told from a reboot.
For that release the story now requires that wait, vouches, and must then recover within the same limit. From any release with a mirror it must still go on unaided. The checker wrote the change, and a second model read it. The story first chose by whether it found a mirror, which would have hidden a release that lost its own, so it now goes by the name.

**A third reader, a model that wrote none of it, found that this did not work under `cargo xtask operate`.** The story looked for `1f00fe2` in the program's path, and `operate` called every such program `earlier`. So the story would have failed as before, while any program in a folder of that name was excused.
Now `operate` names each program by its commit, the story requires that exact name, and a unit test holds the two together. Every upgrade also requires that each validator has a mirror, unless the release is 1f00fe2, and then that none has.

The rest is as strict as it can be while [B850](../B850-a-wait-for-witnesses.md) is open. The load, the faults and the seed are unchanged. Only the 15 s of the wait are not held to promise 5, and every check of safety covers them. Each of the three must name the absent validator, so a stall for another cause fails. Their operators vouch without `--accept-risk`, and the old limits apply from then on.
