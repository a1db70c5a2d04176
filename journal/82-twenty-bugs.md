# Twenty bugs from someone who had not read the spec

**The problem.** The spec's authors chose the bugs in [planted.toml](../spec/replay/planted.toml), and improved their checks on [the mutants](76-a-thousand-mutants.md). Neither says what share of
a stranger's mistakes the spec catches. So a reader who wrote neither the spec nor the rules listed twenty from `docs/protocol.md`, `docs/liveness.md` and the code, before opening `spec/`. The list was not changed afterwards.

**The spec alone caught 16 of 20,** at 219e590: all 13 in the rules, the signer and `protocol`, and 3 of the 7 in the replica. The replica's own tests caught the other four.

| | File | The bug | Caught by | As |
|---|---|---|---|---|
| 1 | consensus `voting.rs` | A block that is not yet kept is passed over, so a later vote overtakes its finalize vote | `compare` | The actions are the spec's |
| 2 | `entering.rs` | A skip certificate counts only if it is of the present round | `compare` | The deadline is the spec's |
| 3 | `tally.rs` | If the first half of the shares is bad, the second is taken for good | `compare` | The actions |
| 4 | `collecting.rs` | No tally stays open for a justified block that is over eight rounds old | `compare` | The actions |
| 5 | `leading.rs` | A leader gives up on the highest block while it is executing it | `compare` | The actions |
| 6 | `starting.rs` | It rejoins one round too soon | `compare`, but not with `--seeds 1` | The actions |
| 7 | `timing.rs` | The pause for executing has no cap | `compare` | The deadline |
| 8 | signer `signer.rs` | `<` for `<=`, which allows a second proposal in a round | `proof` | It does not refuse a proposal |
| 9 | `record.rs` | A failed write does not poison the record | `proof` | It goes on after a failed sync |
| 10 | `history.rs` | A floor replaces the marks, and so can lower them | `proof` | It does not refuse a proposal |
| 11 | protocol `vote.rs` | A surround vote is seen in one order only | `proof` | The TLA+ and the Rust differ |
| 12 | `certificate.rs` | `verify_all` does not count the signers | `proof` | The same |
| 13 | `block.rs` | A block may have its parent's beat | `proof` | The same |
| 14 | replica `validator/mod.rs` | Any status counts as an answer to a start, whatever its nonce | **Missed** | |
| 15 | `chain/reporting.rs` | A block is kept once its certificate is synced, stored or not | Replay of `crashing` | S7 the view says which blocks are kept |
| 16 | `chain/advancing.rs` | A finalize certificate counts for a block whose parent alone is justified | **Missed** | |
| 17 | `chain/reporting.rs` | A block that was on its way to the disk is reported after a halt | **Missed** | |
| 18 | `work/validity.rs` | A header's state is checked, and its transfers are not | **Missed** | |
| 19 | `chain/certificates.rs` | A conflict is looked for only among the certificates in memory | Replay of `forked` | A conflict between certificates is accused at once |
| 20 | `chain/intake.rs` | The chain forgets a halt at a restart | Replay of `forked` | A node that knows of a fork stops |

**How.** Each bug changed one expression, and all were in one build behind an environment variable, in a copy that was thrown away. For the replica's, the six scenarios of `traces` were simulated with its seed, and
replayed where a trace had changed, until one was rejected. The four that were left were switched on together, and all of `traces`, drills too, and `behaviours` passed. With none on, `compare` and `proof` passed.
`planted` and `mutants` test the checks and not the code, so they were not counted.

## The four that it missed

| | The replica's test that fails | The lab's tests | Why the spec missed it | Now |
|---|---|---|---|---|
| 14 | `it_takes_a_quorum_of_others_with_records_who_answer_its_own_nonce` | Not seen | Replay believes that an answer which the rules are given is an answer to this start. The bug changed all six simulations, and all were accepted | **Still missed.** Replay would have to compare nonces |
| 16 | `s4_a_finalize_certificate_counts_once_its_block_is_justified_and_covers_the_ancestors` | `random_private_branches…`, seed 32 | No trace changed, nor did those of `stormy` | `straggling` shows it, on 10 seeds of 10 |
| 17 | `a_halted_chain_reports_nothing_more_even_what_was_being_written` | Not seen | No trace changed: the disks of `forked` are quick | `interrupted`, on 9 of 10 |
| 18 | `a_header_must_commit_to_what_came_of_its_body` | `random_scenarios_with_shrunk_limits…`, on 9 seeds of 300 | No trace changed: no scripted adversary lied about the transfers alone | `misfit`, on 9 of 10 |

The lab's tests ran with all four on (`sim` with 14 and 17 only), and a failure was then traced to one bug, by a run of each or by the promise that broke. `drills`, `links` and ten of the 15 tests in `sim` were not run, so "not seen" may understate the lab.
One test of `catching_up` failed with no bug on as well, and is not counted.

Three of the four needed a scenario and no new rule. Each is now in `planted.toml`, where replay must name the rule. The shares above are of seeds on which the bug changes the run, and one seed of each was replayed.
That makes 19, but **the score is 16**: the scenarios were written for these bugs. It suggests that the replica is held to the spec only as far as a few short runs go, while the parts that get random or exhaustive inputs are held tightly.

**What did not work.** For 16, cutting one validator off again and again showed nothing on 6 seeds. It takes loss or reordering. For 17, slowing every honest disk showed it on only 6 of 10, so one is slowed that no quorum needs.
For 18, `mutate` showed it on 1 seed of 6. So `misfit_shards` now alters the root of the transfers in every second header that had a wrong state. That alone did not show it in `byzantine`, where the liar is distrusted in the run's first seconds.
