# One black-box rig

**The problem.** Five harnesses stood around real nodes: `blackbox/*.py`, `stress`, `disk`, `edges` and `xtask operate`, and `old_disk.py` had a sixth `Node`.
Each founded a chain in its own way. Only two fed the verdicts, so the other scripts were run by hand or not at all. A change to a command or a file had to be made in every one.

**The decision.** The stress harness is the base, since it had the relay in a process of its own, the scheduler and the verdicts. There is now one `Node`, one relay, one `Record`, one checker, one forger and one catalogue.
Loads that came from `tessel-lab` now come from the rig's own clients, so it shares no code with the node, and each old script gains all the checks of a record.

**What is still there twice: the clients.** The crowd records a short form, since 3,000 receipts a second are too many to keep whole. The other clients keep each call whole, since their checks are about spellings, codes and two branches of a fork.
So about ten promises still have a check for each form, such as `receipts_are_true` and `acknowledged_only_when_final`.

| Option | Why not, or why |
|---|---|
| Derive the short form from whole calls, and delete the second checks | Each pair differs in what it excuses and in its floors. To take either for both loosens some story, or needs all 24 run and read again, which there were no cores for |
| Give the 24 stories to the crowd | That changes their workload |
| **Both forms in one record, with the checks of processes and votes shared** | No check is loosened, and each forgery still shows that |

**The relay** knew a sender by the number in its datagram, so two copies of one key could not be on different sides. It now knows nodes by address, and gives what is sent to a key to every node that holds it.

## Where each check went

| Was | Is | Changed |
|---|---|---|
| The 24 stories of `stories.py`; the 45 of `stress/` | `stories/`, under their names | The 24 now use the relay in C, and their nodes run at `nice 5` |
| `no_conflicting_votes`, `no_node_ends_by_itself` | `votes_never_conflict`, `no_node_fails` | The first took over doubled keys, and the breach of a trace with no votes |
| `doctor.py`, `forgeries.py` | `checks/forger.py`, with the same forgeries | |
| `disk/any_bit` | `any_bit` | It knows no engine's files. One follower takes all 200 flips |
| `disk/any_call` | `any_call`, and `any_cut` with root | |
| `disk/archive_behind_a_gap` | `archive_behind_a_gap` | The gap is made by `tessel history forget`, since validators now keep history |
| `disk/archive_skips` | `late_archive` | It already made the same check |
| `disk/failed_read` | `failed_read` | Reads of any file of the store, and not only of its journal. A start now makes thousands, so after the first hundred they are drawn |
| `disk/failed_sync` | `thin_volume` | |
| `disk/halt_is_forgotten` | `rotten_halt` | That gained the start with no store |
| `disk/kill_before_flush` | `kill_in_a_snapshot` | |
| `disk/paid_is_denied`, `disk/rot` | `rotten_store`, `any_bit` | They aimed at the numbers, tags and lists of an engine that is gone. Flips now aim at the newest file, its last write, and the ends of any file |
| `disk/rot_in_compaction` | `unread_rot` | Any file, since there is no compaction to aim at |
| `disk/stuck_engine` | `busy_disk` | The making of any file stalls |
| `disk/torn_write` | `torn_write` | By the emulated page cache, as `power_cuts` |
| `edges/evidence_memory` | `garbage`, `garbage_from_many` | `garbage` gained its five shapes |
| `edges/follower_answers_from_the_past` | `cut_off_upstream` | It already was the same story |
| `edges/key_runs_twice`, with `--moves` | `killed_retiring`, `ten_moves` | |
| `edges/operators_guide` | `slips` | |
| `edges/ready_with_a_slow_clock`, `upstream_gains_old_blocks` | The same names | |
| `edges/silent_upstream_name`, with `--restart` | `silent_name`, `silent_name_restarted` | |
| `edges/switched_off`, with `--link-mbit` | `switched_off`, `slow_uplinks` | |
| `old_disk.py copy`, `all`, `init` | `old_disk`, `old_disks`, `init_before_the_genesis` | The first two already had all three forms. In the last, a cut link makes the lone certificate |
| `xtask operate upgrade`, `move`, `double` | `new_wire`, `relocation`, `second_copy` | `xtask operate` only builds the releases |
| The scripts' `--control` runs | Gone | They showed a cause once, and checked nothing more |

New, from an outside stress test and from faults that other projects' users have reported:

| Subject | Stories | At bc055182 |
|---|---|---|
| Old images beside witnesses that are slow or late | `slow_witnesses`, `slow_witnesses_rebooted`, `late_witnesses` | The last two were run, and forked |
| A validator that spends its ration | `spent_ration`, `slow_return`, `slow_return_archived` | Not run in this form |
| Secrets and odd input | `secrets`, `bad_files`, `as_typed` | All three failed |
| Logs, browsers and proxies | `blocked_log`, `empty_record`, `preflight`, `outbound_proxy` | All four failed |
| What earlier releases stored | `upgrade`, `upgrade_stopped`, `upgrade_stalled`, `upgrade_halted` | The last was run from 1f00fe2, and held |
| A full disk, a flood, the queue on slow links | `full_disk`, `api_flood`, `queue_on_slow_links` | The last was run, and held |
| Keepers | `kept_history` | There were none |

That test's own nemesis is not a story. Its borrowed stores, and archives that are switched on and off at random, are still to be added to ours.

**Not yet played in their new form:** `new_wire`, and so `cargo xtask operate` as a whole; `switched_off`; `slow_return` in both forms; `upgrade_stopped`; and `silent_name` without its restart.
[Run 11](109-the-promises-run-by-run.md#run-11-traced) has what the others found.
