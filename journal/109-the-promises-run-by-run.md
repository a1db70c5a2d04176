# The promises, run by run

The verdicts of [`blackbox/run`](../blackbox/README.md) on each of [the promises](../blackbox/PROMISES.md). Every whole run is kept, the failed ones too.
`python3 blackbox/verdicts.py OUT` adds the run in the folder `OUT` to the first table, and puts its verdicts in [the manual](runs/promises.md). The second table has those of the first ten runs.

**Held** means that no record showed a breach, among 1 to 31 real validators on one machine. It says nothing of 1,200. **Tests pass** means that no record
can show the promise, and that its [named tests](../blackbox/also.toml) passed. **Not run** means that those are slow, and were left out. **Open** names the known bugs that broke the promise at that commit, whatever the run showed.

| Run | Commit | What was run | Seeds | Verdicts |
|---|---|---|---|---|
| 1 | 1f00fe2 | Each story by itself. The first column below | Several, not all noted. Those that broke include `backlog-4`, `far_behind-2`, `resumed_leader-8` and `slow_restarts-2`. 770105 for the stories of `blackbox/` | 11 broken, 53 held, 26 not checked |
| 2 | 1f00fe2 | All at once, on 20 cores, in 16 minutes. Only the totals were kept, so it has no column | The default: 1, and 1 to 3 for the random stories | 14 broken, 50 held, 26 not checked |
| 3 | c8dd121 | 69 stories and 14 named tests, on 32 cores | 1, `nemesis-2`, `nemesis-3`, `nemesis_quick-2`, `nemesis_quick-3`, `nemesis_small-2`, `nemesis_small-3`, `slow_restarts-2`, `slow_restarts-3` | 16 broken, 56 held, 2 not checked, 5 not run, 11 tests pass. The check itself: lone-1, broke. The check itself: plain-1, forgeries_are_noticed. The check itself: relapse-1, forgeries_are_noticed. The check itself: restored_queue-1, broke |
| 4 | 214fc2b1 | 71 stories and 14 named tests, on 32 cores | 4101, `nemesis-4102`, `nemesis-4103`, `nemesis_quick-4102`, `nemesis_quick-4103`, `nemesis_small-4102`, `nemesis_small-4103`, `slow_restarts-4102`, `slow_restarts-4103` | 16 broken, 56 held, 2 not checked, 5 not run, 11 tests pass. Also failed: clocks-4101, clocks_were_wrong. The check itself: lost_block-4101, story_took_hold. The check itself: old_disk_copied-4101, story_took_hold. The check itself: plain-4101, forgeries_are_noticed |
| 5 | f7ea6e4c | 71 stories and 14 named tests, on 32 cores | 5101, `nemesis-5102`, `nemesis-5103`, `nemesis_quick-5102`, `nemesis_quick-5103`, `nemesis_small-5102`, `nemesis_small-5103`, `slow_restarts-5102`, `slow_restarts-5103` | 9 broken, 63 held, 2 not checked, 5 not run, 11 tests pass |
| 6 | f02bbb2 | 76 stories and 14 named tests, on 32 cores | 6101, `nemesis-6102`, `nemesis-6103`, `nemesis_quick-6102`, `nemesis_quick-6103`, `nemesis_small-6102`, `nemesis_small-6103`, `slow_restarts-6102`, `slow_restarts-6103` | 14 broken, 59 held, 6 not run, 11 tests pass |
| 7 | 6168325 | 76 stories and 14 named tests, on 32 cores | 7101, `nemesis-7102`, `nemesis-7103`, `nemesis_quick-7102`, `nemesis_quick-7103`, `nemesis_small-7102`, `nemesis_small-7103`, `slow_restarts-7102`, `slow_restarts-7103` | 8 broken, 65 held, 6 not run, 11 tests pass |
| 8 | ff2bc303 | 76 stories and 0 named tests, on 32 cores | 8101, `nemesis-8102`, `nemesis-8103`, `nemesis_quick-8102`, `nemesis_quick-8103`, `nemesis_small-8102`, `nemesis_small-8103`, `slow_restarts-8102`, `slow_restarts-8103` | 11 broken, 62 held, 17 not run |
| 9 | ba7568dd | 76 stories and 14 named tests, on 32 cores | 9101, `nemesis-9102`, `nemesis-9103`, `nemesis_quick-9102`, `nemesis_quick-9103`, `nemesis_small-9102`, `nemesis_small-9103`, `slow_restarts-9102`, `slow_restarts-9103` | 15 broken, 58 held, 6 not run, 11 tests pass. The check itself: old_disk-9101, story_took_hold |
| 10 | 4d534cfe | 76 stories and 14 named tests, on 32 cores | 10101, `nemesis-10102`, `nemesis-10103`, `nemesis_quick-10102`, `nemesis_quick-10103`, `nemesis_small-10102`, `nemesis_small-10103`, `slow_restarts-10102`, `slow_restarts-10103` | 7 broken, 66 held, 6 not run, 11 tests pass |
| 11 | 8491a72c, f6a78687 and 364343ee | 65 stories and 0 named tests, on 7 cores | 745143, `any_call-406305`, `api_flood-858145`, `archive_behind_a_gap-406305`, `archives-406305`, `as_typed-858145`, `bad_files-858145`, `blocked_log-858145`, `empty_record-858145`, `full-406305`, `handed-858145`, `kept_history-406305`, `late_archive-858145`, `late_witnesses-858145`, `lone-858145`, `nemesis-406305`, `outbound_proxy-858145`, `plain-858145`, `power_cuts-858145`, `preflight-858145`, `relapse-406305`, `relocation-858145`, `rotten_halt-858145`, `secrets-858145`, `short-406305`, `slips-858145`, `slow_uplinks-858145`, `slow_witnesses_rebooted-858145`, `snapshots-406305`, `spent_ration-406305`, `upgrade_halted-406305`, `upgrade_stalled-406305` | 11 broken, 68 held, 21 not run |
| 12 | af2bef64 | 122 stories and 0 named tests, on 32 cores | 485184, `nemesis-485185`, `nemesis-485186`, `nemesis_quick-485185`, `nemesis_quick-485186`, `nemesis_small-485185`, `nemesis_small-485186`, `slow_restarts-485185`, `slow_restarts-485186` | 9 broken, 75 held, 16 not run. The check itself: api_flood-485184, broke. Also failed: checkpoints-485184, was_asked_with_a_hole. The check itself: checkpoints-485184, forgeries_are_noticed. The check itself: crashes-485184, forgeries_are_noticed. The check itself: plain-485184, forgeries_are_noticed |
| 13 | 8316f049 | 128 stories and 0 named tests, on 32 cores | 878700, `nemesis-878701`, `nemesis-878702`, `nemesis_quick-878701`, `nemesis_quick-878702`, `nemesis_small-878701`, `nemesis_small-878702`, `slow_restarts-878701`, `slow_restarts-878702` | 15 broken, 76 held, 17 not run. The check itself: api_flood-878700, broke. Also failed: checkpoints-878700, was_asked_with_a_hole. The check itself: checkpoints-878700, forgeries_are_noticed. Also failed: clocks-878700, clocks_were_wrong. The check itself: plain-878700, forgeries_are_noticed. The check itself: returns-878700, broke. The check itself: upstream_in_the_past-878700, story_took_hold |
| 14 | ee9f56e8 | 41 stories and 0 named tests, on 32 cores | 180633 | 16 broken, 49 held, 1 not checked, 46 not run. The check itself: lost_block-180633, story_took_hold. Also failed: returns-180633, was_met_while_behind. The check itself: returns-180633, forgeries_are_noticed |
| 15 | ae0ab061 | 124 stories and 0 named tests, on 28 cores | 301240, `upgrade_with_epochs-282827` | 26 broken, 68 held, 1 not checked, 17 not run. Also failed: checkpoints-301240, was_asked_with_a_hole. The check itself: checkpoints-301240, forgeries_are_noticed. The check itself: plain-301240, forgeries_are_noticed. The check itself: torn_write-301240, story_took_hold. The check itself: upstream_in_the_past-301240, story_took_hold |
| 16 | 0a196678 | 134 stories and 17 named tests, on 28 cores | 565483, `nemesis-565484`, `nemesis-565485`, `nemesis_quick-565484`, `nemesis_quick-565485`, `nemesis_small-565484`, `nemesis_small-565485`, `slow_restarts-565484`, `slow_restarts-565485` | 25 broken, 75 held, 1 not checked, 2 not run, 9 tests pass |
| 17 | e1aa0efd | 147 stories and 0 named tests, on 28 cores | 327568, `nemesis-327569`, `nemesis-327570`, `nemesis_quick-327569`, `nemesis_quick-327570`, `nemesis_small-327569`, `nemesis_small-327570`, `slow_restarts-327569`, `slow_restarts-327570` | 4 broken, 47 held, 122 not checked, 84 not run, 46 open bug. Also failed: store_soak-327568, reboots_lose_nothing_shown |
| 18 | bb7feee4 | 147 stories and 0 named tests, on 28 cores | 253591, `nemesis-253592`, `nemesis-253593`, `nemesis_quick-253592`, `nemesis_quick-253593`, `nemesis_small-253592`, `nemesis_small-253593`, `slow_restarts-253592`, `slow_restarts-253593` | 2 broken, 48 held, 122 not checked, 84 not run, 47 open bug |
| 19 | 5d86c5ca | 146 stories and 0 named tests, on 32 cores | 594810 | 4 broken, 91 held, 11 not checked, 177 not run, 52 open bug. The check itself: lost_block-594810, story_took_hold |

Run 2's three more came from one failure of `checkpoints`, which was [the story's fault](changed-tests.md#the-story-checkpoints). When that failure was brought about again, they were P7, P42 and P64.

Those two runs lacked the stories of failing disks, hostile upstreams and the SDK. [What these show at 1f00fe2](#the-later-stories-at-1f00fe2) is at the end.

| | Promise | Run 1: 1f00fe2 | Run 3: c8dd121 | Run 4: 214fc2b1 | Run 5: f7ea6e4c | Run 6: f02bbb2 | Run 7: 6168325 | Run 8: ff2bc303 | Run 9: ba7568dd | Run 10: 4d534cfe |
|---|---|---|---|---|---|---|---|---|---|---|
| P1 | A block that any honest node reports final is never reverted, unless a third signed conflicting votes | Held. In `old_disks` final blocks were reverted with nobody lying, but three of seven had signed conflicting votes | Held | Held | Held | Held | Held | Held | Held | Held |
| P2 | If two conflicting blocks are final, any honest node produces evidence that names a third. | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P3 | Anyone can verify that evidence offline, from signatures alone | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P4 | A transfer is acknowledged only once it is in a final block. Before that it is pending or refused | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P5 | An honest validator never signs two conflicting votes, across any crashes and restarts, with its own disk or an empty one, or an old one amid random faults | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P6 | The same when old disks come back during a stall. | **Broken:** `old_disk`, `old_disks` | **Broken:** `old_disk_imaged`, `old_disks_imaged`. Open: B1, B2 | **Broken:** `old_disks_imaged-4101`. Open: B1, B2 | **Broken:** `old_disks_imaged-5101`. Open: B1 | **Broken:** `old_disks_imaged-6101`. Open: B1 | **Broken:** `old_disks_imaged-7101`. Open: B1 | **Broken:** `old_disks_imaged-8101`. Open: B1 | **Broken:** `old_disks_imaged-9101`. Open: B1 | **Broken:** `old_disks_imaged-10101`. Open: B1 |
| P7 | Once over two thirds are honest and connected, with delays under 2 s, finality resumes within five slots: after any kills, pauses, cuts and lost disks, on quick links | Held | **Broken:** `moves`. Open: B37, B40 | Held. Open: B37 | Held. Open: B37 | **Broken:** `disks-6101`. Open: B37 | Held. Open: B37 | **Broken:** `checkpoints-8101`. Open: B37 | **Broken:** `checkpoints-9101`. Open: B37 | Held. Open: B37 |
| P8 | The same on links of 1.9 s, with a third down and needed validators restarting. | **Broken:** up to 28 s, in `resumed_leader`, `lost_vote` and `slow_restarts` | **Broken:** `lost_vote`, `resumed_leader`, `slow_restarts`. Open: B54, B55 | **Broken:** `slow_restarts-4101`, `slow_restarts-4102`, `slow_restarts_rebooted-4101`. Open: B54, B55 | **Broken:** `lost_vote-5101`, `resumed_leader-5101`, `slow_restarts_rebooted-5101`. Open: B54, B79, B80 | **Broken:** `slow_restarts_rebooted-6101`. Open: B54, B55, B79, B80, B83 | **Broken:** `slow_restarts_rebooted-7101`. Open: B54, B79 | Held. Open: B54, B79 | **Broken:** `slow_restarts-9101`. Open: B54, B79 | Held. Open: B54, B79, B162 |
| P9 | The same when the validators that are needed are far behind. | **Broken:** 77 s on quick links and 128 s on slow ones, in `far_behind` | **Broken:** `far_behind`. Open: B52, B57, B58 | Held. Open: B58 | Held. Open: B58 | Held. Open: B58 | **Broken:** `far_behind_archived-7101`. Open: B52, B58 | **Broken:** `far_behind_archived-8101`. Open: B52, B58 | **Broken:** `far_behind_archived-9101`. Open: B52, B58 | **Broken:** `far_behind_archived-10101`. Open: B52, B58 |
| P10 | The same on busy processors and slow disks, and when a third returns into a backlog. | **Broken:** over 90 s, in `backlog`. Held in `starved` | **Broken:** `backlog`, `starved`. Open: B59 | Held. Open: B59 | Held. Open: B59 | **Broken:** `backlog-6101`. Open: B59 | Held. Open: B59 | Held. Open: B59 | Held. Open: B59 | Held. Open: B59 |
| P11 | The same when validators that are needed have lost their disks. | **Broken:** for good, in `empty_disks` | **Broken:** `empty_disks`. Open: B62 | **Broken:** `empty_disks-4101`. Open: B62 | **Broken:** `empty_disks-5101`. Open: B62 | **Broken:** `empty_disks-6101`. Open: B62 | **Broken:** `empty_disks-7101`. Open: B62 | **Broken:** `empty_disks-8101`. Open: B62 | **Broken:** `empty_disks-9101`. Open: B62 | **Broken:** `empty_disks-10101`. Open: B62 |
| P12 | The same while just under a third lie or vote twice. | Not checked. Broken, by liveness.md | Tests pass. Open: B53, B61 | Tests pass. Open: B53, B61 | Tests pass. Open: B61 | Tests pass. Open: B61 | Tests pass. Open: B61 | Not run. Open: B61 | Tests pass. Open: B61 | Tests pass. Open: B61 |
| P13 | A block is final within three slots, on quick links, up to the peak load | Held | **Broken:** `moves` | Held | Held | **Broken:** `disks-6101`, `halt-6101` | Held | Held | Held | Held |
| P14 | The same with delays under 2 s. | Held, barely: 11.3 s from the proposal on links of 1.9 s. A receipt took 13.8 s, and up to 19.2 | Held. Open: B56 | Held. Open: B56 | Held | Held | Held | Held | Held | Held |
| P15 | The chain pays 3,000 transfers a second, a busy wallet's too, and drains a backlog | Held | Held | **Broken:** `full-4101` | Held | **Broken:** `full-6101` | Held | Held | Held | Held |
| P16 | A slot is 4 s, and its blocks hold at most 2 MB | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P17 | All this holds with 1,200 validators and 400,000 wallets, and votes are aggregated, not gossiped to all | Not checked. docs/results shows promise 5 missed there | Not checked. Open: B63 | Not checked. Open: B63 | Not checked. Open: B63 | Not run. Open: B63 | Not run. Open: B63 | Not run. Open: B63 | Not run. Open: B63 | Not run. Open: B63 |
| P18 | After a partition of 20 minutes, or 300 slots, the culprits of a fork can still be proved | Not checked | Tests pass | Tests pass | Tests pass | Tests pass | Tests pass | Not run | Tests pass | Tests pass |
| P19 | Every rule of finality holds against validators that lie, beyond doubled keys | Not checked | Tests pass | Tests pass | Tests pass | Tests pass | Tests pass | Not run | Tests pass | Tests pass |
| P20 | The code and its formal specification agree, the models are checked, and traces replay | Not checked | Not run | Not run | Not run | Not run | Not run | Not run | Not run | Not run |
| P21 | Killing, pausing, cutting off or restarting a node never costs a right answer | Held | Held | **Broken:** `nemesis_quick-4103` | Held | Held | Held | Held | Held | Held |
| P22 | A node that comes back with an old or empty disk catches up before it answers | **Broken** for a follower: `stale_upstream` | Held | Held. Open: B19 | Held. Open: B19 | Held | Held | Held | Held | Held |
| P23 | The same when many come back so at once. "Any number of disks may be empty" | **Broken:** `lost_stores`, `old_disks` | **Broken:** `old_disks_imaged`. Open: B1 | **Broken:** `old_disks_imaged-4101`. Open: B1 | **Broken:** `old_disks_imaged-5101`. Open: B1 | **Broken:** `old_disks_imaged-6101`. Open: B1 | **Broken:** `old_disks_imaged-7101`. Open: B1 | **Broken:** `old_disks_imaged-8101`. Open: B1 | **Broken:** `old_disks_imaged-9101`. Open: B1 | **Broken:** `old_disks_imaged-10101`. Open: B1 |
| P24 | A node that comes back with an old or empty disk catches up before it votes, and then votes again by itself on a live chain | **Broken** in a stall: `old_disks`. Held on a live chain | **Broken:** `backups`, `old_disks_imaged`, `relapse`. Open: B1 | **Broken:** `old_disks_imaged-4101`. Open: B1 | **Broken:** `old_disks_imaged-5101`. Open: B1 | **Broken:** `old_disks_imaged-6101`. Open: B1 | **Broken:** `old_disks_imaged-7101`. Open: B1 | **Broken:** `old_disks_imaged-8101`. Open: B1 | **Broken:** `old_disks_imaged-9101`. Open: B1 | **Broken:** `old_disks_imaged-10101`. Open: B1 |
| P25 | What was confirmed as saved is never lost | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P26 | The same when a third or more come back with old disks or without their stores | **Broken:** `old_disks`. Held in `lost_stores` | **Broken:** `old_disks_imaged`. Open: B1 | **Broken:** `old_disks_imaged-4101`. Open: B1 | **Broken:** `old_disks_imaged-5101`. Open: B1 | **Broken:** `old_disks_imaged-6101`. Open: B1 | **Broken:** `old_disks_imaged-7101`. Open: B1 | **Broken:** `old_disks_imaged-8101`. Open: B1 | **Broken:** `old_disks_imaged-9101`. Open: B1 | **Broken:** `old_disks_imaged-10101`. Open: B1 |
| P27 | What cannot be replaced is never lost: an archive's bodies, and evidence | Held | Held. Open: B10 | **Broken:** `nemesis_quick-4103` | Held | Held | Held | Held | Held | Held. Open: B137 |
| P28 | A power cut is as safe as a kill: a receipt, a vote and the answer to evidence each wait for a sync | Not checked | Held | Held | Held | Held | Held | Held | Held | Held |
| P29 | Nothing is final without a quorum | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P30 | A node that keeps its disk never answers from below a block that it has shown, across restarts too | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P31 | Nobody signs far ahead of a quorum, whatever the clocks | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P32 | No block is final well ahead of its beat. A clock that jumps makes nobody sign wrongly | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P33 | An honest leader signs one block in a round | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P34 | No crash, delay or partition halts a node, or gets an honest validator named or distrusted | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P35 | The same when old disks come back during a stall. | **Broken:** `old_disk`, `old_disks` | **Broken:** `old_disk_imaged`, `old_disks_imaged`. Open: B1, B2 | **Broken:** `old_disks_imaged-4101`. Open: B1, B2 | **Broken:** `old_disks_imaged-5101`. Open: B1 | **Broken:** `old_disks_imaged-6101`. Open: B1 | **Broken:** `old_disks_imaged-7101`. Open: B1 | **Broken:** `old_disks_imaged-8101`. Open: B1 | **Broken:** `old_disks_imaged-9101`. Open: B1 | **Broken:** `old_disks_imaged-10101`. Open: B1 |
| P36 | A plain crash needs nothing of the operator, and never costs the signing record | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P37 | A record that is shown to be behind counts as none, also after a restart | Held | **Broken:** `backups`, `relapse` | Held | Held | Held | Held | Held | Held | Held |
| P38 | A node with proof of a fork signs nothing, issues no receipt, says so everywhere, and stays halted after a restart | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P39 | A fork that only a follower or a feed saw halts the validators once one of them is told | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P40 | False evidence accuses and halts nobody | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P41 | A lone offence is recorded, spread and kept, and stops nothing | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P42 | A snapshot takes no final body off the disk, and a node that took one gives every kind of proof | Held | Held | Held | Held | Held | Held | **Broken:** `checkpoints-8101` | **Broken:** `checkpoints-9101` | Held |
| P43 | A final block holds only transfers that were signed, covered, in turn and in time. Each nonce is paid once, and fees are burned | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P44 | A balance is the true one at the height that it names | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P45 | Every receipt, balance proof, failure proof and feed block verifies as formats.md says, and `tessel verify` agrees | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P46 | Only `finalized` is a 200, and a batch answers for each transfer in order | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P47 | Sending again is always safe: it is paid once, and if it is final at that node the answer is its receipt | Held | Held | **Broken:** `nemesis_quick-4103` | Held | Held | Held | Held | Held | Held |
| P48 | `expired`, `nonce_used` and a failure proof mean never paid, and `paid` means paid | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P49 | `pending` is a promise: the node forwards the transfer until it is settled or given back, or the node restarts | Held | Held | **Broken:** `nemesis_quick-4103` | Held | Held | Held | Held | **Broken:** `backlog-9101` | Held |
| P50 | With over two thirds up, sending again ends in a receipt or a failure proof | Held | Held | **Broken:** `nemesis_quick-4103` | Held | **Broken:** `disks-6101` | Held | Held | **Broken:** `backlog-9101` | Held |
| P51 | A stream of transfers tells of each one as it is settled, and ends only when all are, or with `closed` | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P52 | A look-up with `wait_ms` waits for a transfer, whichever node it was sent to | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P53 | A node gives the receipt of any transfer whose block it has, and the blocks from `history_start` on | Held | Held | **Broken:** `nemesis_quick-4103` | Held | Held | Held | Held | Held | Held |
| P54 | The feed hides, repeats and invents nothing, as a page or a stream, and resumes at any node | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P55 | The feed's stream brings each block as it comes, or ends with `closed` | Held | **Broken:** `far_behind` | Held | **Broken:** `far_behind-5101` | Held | Held | Held | Held | Held |
| P56 | A node that is behind gives no balance and no verdict, holds a transfer for a slot, and then says `catching_up` | **Broken** for a follower: `stale_upstream` | Held | Held. Open: B19 | Held. Open: B19 | Held | Held | Held | Held | Held |
| P57 | Bad input, a low fee and a weak key are refused with their own `code` and `retry`, by every route, and never paid | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P58 | A transfer or a proof has one spelling | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P59 | A tenth more fee hurries or cancels a pending transfer | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P60 | `/ready` is a 200 only if the node is caught up and has finalized in the last five slots | Held | Held | Held. Open: B28 | Held. Open: B28 | Held | Held | Held | Held | Held |
| P61 | In full blocks the higher fee goes first, and then the longer wait. `fee_now` would get in | Not checked | Tests pass | Tests pass | Tests pass | Tests pass | Tests pass | Not run | Tests pass | Tests pass |
| P62 | No client can crash a node, take memory or work without bound, or crowd out another beyond its share | Not checked | Held | Held | Held | Held | Held | Held | Held | Held |
| P63 | A node ends by itself only if its disk fails or its key runs twice. It starts again after any kill, ends on SIGTERM, and answers no good request with an error of its own | Held | Held | Held | Held | Held | Held | Held | **Broken:** `nemesis_quick-9101` | Held |
| P64 | A node that was away, however long, catches up, by a snapshot if need be. So does a follower while one upstream serves it | Held | **Broken:** `moves` | Held | Held | **Broken:** `disks-6101` | Held | **Broken:** `checkpoints-8101` | **Broken:** `checkpoints-9101` | Held |
| P65 | A node that lost only its store, and kept its record, needs nothing more | Held | Held. Open: B41 | Held. Open: B41 | Held. Open: B41 | Held | Held | Held | Held | Held |
| P66 | An archive keeps every body, and passes over one only when its sources have pruned it | Held | Held. Open: B10 | **Broken:** `nemesis_quick-4103` | Held | Held | Held | Held | Held | Held. Open: B137 |
| P67 | A node that starts from a checkpoint serves and votes as any other, may be killed at any time, and closes its hole | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P68 | A checkpoint of another branch halts the node, with evidence | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P69 | A validator can move with its exported history, and its peers follow | Held | Held. Open: B41 | Held. Open: B41 | Held. Open: B41 | Held | Held | Held | Held | Held |
| P70 | A second copy of a key at a new address gets nowhere | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P71 | `tessel status` exits 0, 1, 3, 4 or 5 as documented | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P72 | A node that sees its key run twice exits, and writes `do-not-sign`. A second process on one folder refuses to start | Not checked | Tests pass | Tests pass | Tests pass | Tests pass | Tests pass | Not run | Tests pass | Tests pass |
| P73 | With a full, failing or damaged disk a node stops and says why, and signs nothing that it could not record | Not checked | Held | Held | Held | Held | Held | Held | Held | Held |
| P74 | An import never lowers a mark, and after an export the old copy refuses to start | Not checked | Tests pass | Tests pass | Tests pass | Tests pass | Tests pass | Not run | Tests pass | Tests pass |
| P75 | Bodies are kept for `keep_hours`, and headers and certificates for ever | Not checked | Tests pass. Open: B16 | Tests pass | Tests pass | Tests pass | Tests pass | Not run | Tests pass | Tests pass |
| P76 | Two cores and 1 GB are enough for a validator at the peak | Not checked | Not checked | Not checked | Not checked | Held | Held | Held | Held | Held |
| P77 | Validators can be upgraded one by one, through a change of the wire | Not checked | Not run | Not run | Not run | Not run | Not run | Not run | Not run | Not run |
| P78 | The unit restarts a node, a purge leaves its home, and each alert fires where it should | Not checked | Not run | Not run | Not run | Not run | Not run | Not run | Not run | Not run |
| P79 | The key file is refused unless only its owner can open it, and a password protects it | Not checked | Tests pass | Tests pass | Tests pass | Tests pass | Tests pass | Not run | Tests pass | Tests pass |
| P80 | Lost, repeated and reordered datagrams do no harm | Held | Held | Held | Held | Held | Held | Held | Held | Held |
| P81 | A forged, reflected or replayed datagram is not taken, and a node cannot be aimed at a bystander | Not checked | Tests pass | Tests pass | Tests pass | Tests pass | Tests pass | Not run | Tests pass | Tests pass |
| P82 | No peer or upstream can crash a node, or cost it more than the bounds of peer-protocol.md. | Not checked. Broken, by liveness.md | Held. Open: B60 | Held. Open: B60 | Held. Open: B60 | Held. Open: B60 | Held. Open: B60 | Held. Open: B60 | Held. Open: B60 | Held. Open: B60 |
| P83 | No false history, snapshot or shard from a peer or an upstream is believed | Not checked | Held | Held | Held | Held | Held | Held | Held | Held |
| P84 | `tessel send`, `transfer submit` and `receipt` exit 0 only with a verified receipt, and `send` never signs one payment twice | Not checked | Tests pass | Tests pass | Tests pass | Tests pass | Tests pass | Not run | Tests pass | Tests pass |
| P85 | `tessel transfer sign` trusts nothing in the file, and refuses another chain, another payer and a high fee | Not checked | Tests pass | Tests pass | Tests pass | Tests pass | Tests pass | Not run | Tests pass | Tests pass |
| P86 | The SDK and the Rust client take no node's word: `send` gives a receipt or a failure proof, and calls a second node | Not checked | Held | Held | Held | Held | Held | Held | Held | Held |
| P87 | The SDK's deposits are credited exactly once across kills, and it throws `Forked` on a fork | Not checked | **Broken:** `long_stretch` | **Broken:** `long_stretch-4101` | **Broken:** `long_stretch-5101` | **Broken:** `long_stretch-6101` | Held | Held | Held | Held |
| P88 | The withdrawal queue pays an id once, across crashes, lies and several processes, and `cancel` is true only if nothing was signed | Not checked | **Broken:** `long_stretch`. Open: B17 | Held. Open: B17 | Held. Open: B17 | Held | Held | **Broken:** `long_stretch-8101` | **Broken:** `long_stretch-9101` | Held |
| P89 | The bridge pays only true deposits, each once, and under a third cannot freeze it | Not checked | Not run | Not run | Not run | Not run | Not run | Not run | Not run | Not run |
| P90 | The bridge freezes for good on proof of a fork, and its watcher brings that proof | Not checked | Not run | Not run | Not run | Not run | Not run | Not run. Open: B143 | Not run. Open: B143 | Not run. Open: B143 |

## Run 3, traced

Other work took 8.6 of the 32 cores on average, and 13.5 at most, and was not kept off the stories' cores. The checks of how soon a stream answers are skipped while those are full, so they saw less than usual.
Five stories were played once more at the same commit, on quieter cores, to tell the machine's faults from the system's. The column is as the whole run left it.

| Promises | Story | What it was |
|---|---|---|
| P6, P23, P24, P26, P35 | `old_disk_imaged`, `old_disks_imaged` | B1 and B2. The two other forms of each held |
| P11 | `empty_disks` | B62 |
| P8 | `resumed_leader`, `lost_vote`, `slow_restarts` | B55: up to 28.4 s |
| P9 | `far_behind` | B52: 56.5 s on quick links, and 92.9 s on slow ones |
| P10 | `starved` | **New:** [B64](B64-two-syncs-on-slow-disks.md), from the fix for B7: 32.9 s |
| P10 | `backlog` | 35.5 s on full cores, and 7.8 s when played again. Later runs had up to 15 s, and led to [B74](B74-pings-behind-shards.md) |
| P87 | `long_stretch` | B36: the feed was too slow, both times. Its books were right |
| P88 | `long_stretch` | B36: on full cores the queue took 130 s for 60, and then had paid all 1,000 once. It held when played again |
| P24, P37 | `backups`, `relapse` | [The check's fault](changed-tests.md#after-the-third-run-of-the-promises): it asked for the phase `waiting`. Both records pass the mended check |
| P7, P13, P64 | `moves` | Most likely the machine. A block took 20 s before any fault, as `lone`, which began with it, also crawled. Both held when played again |
| P55 | `far_behind` | Most likely the check's clients, which were up to 4.9 s late just then: five nodes' streams fell silent at the same instant. Not proved |

`lone` and `restored_queue` crashed for want of a processor, and gave no verdict. Both held when played again. In `plain` three forgeries went unnoticed: two since the cores were full, and one that was itself wrong.

## Run 4, traced

The first with the keep vote. Other work kept the machine's load at 60 to 135, and many stories' cores were never idle. The column is as the whole run left it, and its open bugs are those of the journal at that commit.

| Promises | Story | What it was |
|---|---|---|
| P6, P23, P24, P26, P35 | `old_disks_imaged` | B1. Its two other forms held. So did `old_disk` in all three, where B2 had shown |
| P11 | `empty_disks` | B62 |
| P8 | `slow_restarts`, `slow_restarts_rebooted` | **New:** [B80](B80-needed-while-sitting-out.md), from sitting out: 24.0, 26.6 and 56.6 s |
| P8 | `slow_restarts_rebooted` | [B79](B79-a-quick-reboot-on-slow-links.md): 7 of 14 reboots were late, with up to 34.0 s. No restart with a mirror was: the worst took 19.6 s, in `resumed_leader` |
| P21, P27, P47, P49, P50, P53, P66 | `nemesis_quick-4103` | [The story's fault](changed-tests.md#after-the-fourth-run-of-the-promises): it paused the only archive until every other node had pruned heights 64 to 256. The archive said so in its log. Six transfers of that time then got `history_unavailable` everywhere |
| P87 | `long_stretch` | The feed was 343 blocks behind, and its books were right. In a replay it checked ten ordinary blocks in a second of processor time, which is as many as this story's chain makes and ten times a real one's. It got 40% of a core. The stretch's 420 blocks took it 17 s of processor time, so this is not B36 |
| P15 | `full` | All was paid, but no block was over 66% full, so the story did not test the limit. Most likely its cores were too busy: it held in two replays |

`far_behind` now took 1.3 and 17.6 s, `starved` 7.8 s at most, and `backlog` 14.6 s. `clocks_ahead` held.

`lost_block` did not make its fault, and `old_disk_copied` made only the first of its two. Both stories were mended, and then made them and held, four times and three. In `clocks` the check misread a distrusted jump.
In `plain` two forgeries of slow streams went unnoticed, since those checks are skipped while the cores are full.

`blackbox/old_disk.py` ran at the same commit, in its three modes and three forms. Only `all image` had conflicting votes, which is B1. In `copy no_reboot`, `copy files` and `init no_reboot` the chain waited for the fourth validator.
One try of `copy image` gave no verdict, since its chain did not start in 60 s, and its logs were not kept. Most likely an `init` came after the genesis on the busy machine. That is not proved, and 200 more such starts all worked.

## Run 5, traced

At f7ea6e4c, with seeds 5101 to 5103, once, and with no other work on the machine. Nothing was played again. The column is as the run left it, except that P8's open bugs B79 and B80 have their present numbers: `also.toml` still has 111 and 115.

| Promises | Story | What it was |
|---|---|---|
| P6, P23, P24, P26, P35 | `old_disks_imaged` | [B1](B01-a-third-of-old-disks.md): the chain forked, and payments with receipts were lost. Its two other forms held, and so did `old_disk` in all three |
| P11 | `empty_disks` | [B62](B62-a-third-of-empty-disks.md): nothing was final for 61 s, when the story gave up |
| P8 | `resumed_leader` | **The case of [B55](B55-one-restart-on-slow-links.md), which the journal calls fixed and the known issues do not list.** 3 of 4 plain restarts were late: 24.3, 24.3 and 20.1 s, on cores over half idle. In the first two the validator took 7.7 s to resume, and then gave up its own round, with no finalize vote for the block before. That block was final only with the next. Why run 4 was in time is not traced |
| P8 | `slow_restarts_rebooted` | 1 of 14 reboots was late, with 36.4 s, which is more than the 34 s known of [B79](B79-a-quick-reboot-on-slow-links.md). It came just after a skip-out, and two rounds were waited out while the validator sat out, as in [B83](B83-restarts-in-a-skip-out.md) |
| P8 | `lost_vote`, `resumed_leader` | 22.0 and 23.3 s before any restart, as the links turned slow and a third went down. **Not traced.** It looks like [B54](B54-late-with-nobody-byzantine.md), but it came in 2 of 6 such openings, and B54 in 0.25% of simulated recoveries |
| P87 | `long_stretch` | The feed was at height 960, 60 s after 1,178 was final, on cores that were 6% idle. Most likely it lacked a processor, as in run 4. Not proved |
| P87 | `long_stretch` | The check's fault, and not yet mended: the one deposit that the books lacked was a transfer from the exchange's address to itself, which the SDK [leaves out](../docs/use/exchanges.md) on purpose |
| P55 | `far_behind` | The check's fault, and not yet mended. After a snapshot at height 427, the node closed its stream with `history_unavailable`, and the client asked again from 427. The next block came 10 s later, and so did the stream's. The check still counted from height 3 |

`far_behind` took 1.3 and 17.5 s, `starved` 16.9 s at most, and `backlog` 8.2 s. The three runs of `slow_restarts` held, and so did `lost_vote`'s four restarts. Every story made its fault, and every forgery was noticed.

### What was found later

These were traced at fa403f5, from run 5's records, from six more runs of `resumed_leader` and in the simulator, which agreed hop for hop.

| Case | What it was |
|---|---|
| The restarts of 24.3 s | B55. The validator was told of the stall only after 7.8 s, and its floor then barred it from finalizing the block that it had voted for. That made 16.4 to 19.6 s in 24 more restarts. In run 5 a late certificate had also made everyone wary, so the next leader waited two hops and cut a block that took one more. The simulated runs had never been wary. Once they were made so, 10 of 12 were late |
| The two late openings | B80, and not B54. Two validators resumed under a second after the others at the genesis, and still sat out when they came to be needed. In one, a leader also proposed in a round that was being skipped out, which is what made everyone wary |
| The feed in `long_stretch` | Want of a processor. Played again, it had run for 61 s and waited 99 s for one. It [now has its own](changed-tests.md#after-the-fifth-run-of-the-promises), and was then in time |

## Run 6, traced

At f02bbb2, with seeds 6101 to 6103, once, in 13 minutes. **Builds and simulations ran beside it, on the stories' cores,** at a load of 100 to 130. Five stories were then played again with the same program and seed,
on cores that the run had left. The column is as the whole run left it.

| Promises | Story | What it was |
|---|---|---|
| P6, P23, P24, P26, P35 | `old_disks_imaged` | [B1](B01-a-third-of-old-disks.md) |
| P11 | `empty_disks` | [B62](B62-a-third-of-empty-disks.md) |
| P8 | `slow_restarts_rebooted` | [B79](B79-a-quick-reboot-on-slow-links.md): 1 of 14 reboots was late, with 20.7 s. The validator resumed after 8.8 s. The others then voted for a block of a round that was being skipped, and the next leader waited a hop for its certificate |
| P10 | `backlog` | 48.2 s. Coming leaders learnt of each skip 9 to 12 s after the rest, as in what is left of [B74](B74-pings-behind-shards.md). Most likely other work had part of its two cores: two replays had 11.8 and 7.2 s, and two of fa403f5 beside them 8.7 and 6.8 s. Each was stopped two minutes after the return |
| P7, P13, P50, P64 | `disks` | Its links were not under 2 s: a round trip through its relay, which shares half a core with its clients, grew to 18 s before any fault. So the two wiped validators had not rejoined when two more got old disks, and the chain then waited for good, as in B62. It held when played again |
| P13 | `halt` | Blocks took up to 8 s before any fault, in the same minute and also on half a core. It held when played again |
| P15 | `full` | All was paid, but no block was over 74% full, so the story did not test the limit. It held when played again |
| P87 | `long_stretch` | The feed was at height 238 of 1,252. It had run for 35 s, and waited 134 s for the core that was meant to be its own. Its books were right. It was late again in a replay, where a compiler was seen on that core. So P87 has not held in any whole run |

The six openings on slow links took 9.6 to 10.2 s, and the four restarts of `resumed_leader` at most 11.6 s. `shared_queue`, `upstream_in_the_past`, `clocks_at_boot` and `clocks_behind` held.
No validator took over 152 MB in the stories of P76. `far_behind_archived` took 4.0 s, **by a rule that was undone just afterwards** since it could lose bodies. At f02bbb2 the check also let that archive lack them for a minute.
Before the run, `unfinalized` found [B99](B99-a-short-proof-that-is-abridged.md) at f94cb17.

## Run 7, traced

At 6168325, with seeds 7101 to 7103, once, in 13 minutes, and with no other work on the machine. Nothing was played again. Each broken verdict is a known bug.

| Promises | Story | What it was |
|---|---|---|
| P6, P23, P24, P26, P35 | `old_disks_imaged` | [B1](B01-a-third-of-old-disks.md): the chain forked, and payments with receipts were lost. Its two other forms held, and so did `old_disk` in all three |
| P11 | `empty_disks` | [B62](B62-a-third-of-empty-disks.md): nothing was final for 61 s, when the story gave up |
| P9 | `far_behind_archived` | [B52](B52-seven-minutes-behind.md): 68.6 s, while the archive fetched and executed the 900,000 transfers that it had missed. Its cores were 79% idle |
| P8 | `slow_restarts_rebooted` | [B79](B79-a-quick-reboot-on-slow-links.md): 3 of 14 reboots were late, with 20.5, 22.0 and 20.4 s. In the first two the validators resumed after 6.8 and 10.9 s, and cast no finalize vote for the block that they had voted for, so it was final only with the next. In the third, three resumed after 3.8 s, and the ten rounds that followed were skipped, in two steps that took 8.3 s |

`far_behind` took 1.1 and 15.6 s, `starved` and `backlog` 10.6 s at most, and no restart with a mirror over 16.3 s. Every story made its fault, and every forgery was noticed. P87 held, for the first time in a whole run.

## Run 8, traced

At ff2bc303, with seeds 8101 to 8103, once, on an idle machine, and without the named tests. Nothing was played again. It was run by an author of the fixes, with the check unchanged, and traced by another.

| Promises | Story | What it was |
|---|---|---|
| P6, P23, P24, P26, P35 | `old_disks_imaged` | [B1](B01-a-third-of-old-disks.md) |
| P11 | `empty_disks` | [B62](B62-a-third-of-empty-disks.md) |
| P9 | `far_behind_archived` | [B52](B52-seven-minutes-behind.md): 70.3 s |
| P7, P42, P64 | `checkpoints` | [The story's fault](changed-tests.md#after-the-ninth-run-of-the-promises). Its follower must wait for height 768, and the 20 s took for granted eight blocks a second. The host gave 5.7. The follower served 0.5 s after that height, and was asked for proofs before it |
| P88 | `long_stretch` | [The check's fault](changed-tests.md#after-the-ninth-run-of-the-promises). Its clients were still reading the stretch's long proofs when the story ended, so the record stops at height 456. The 500 orders are at heights 747 to 916. Each has a receipt in the queue's journal, for the right payee and amount, and all 500 verify by the check's own verifier. Orders and marks account for every nonce up to the last order's, so none was paid twice there |

## Run 9, traced

At ba7568dd, with seeds 9101 to 9103, once, and with no other work on the machine. The code is that of run 8, **but the host was slower:** the stories' cores were 30% idle on average, and had been 50%.
Just afterwards over a tenth of its time was stolen from it. The column is as the whole run left it.

| Promises | Story | What it was |
|---|---|---|
| P6, P23, P24, P26, P35 | `old_disks_imaged` | [B1](B01-a-third-of-old-disks.md) |
| P11 | `empty_disks` | [B62](B62-a-third-of-empty-disks.md) |
| P9 | `far_behind_archived` | [B52](B52-seven-minutes-behind.md): 71.1 s |
| P63 | `nemesis_quick-9101` | **New: [B155](B155-a-stop-that-looked-like-a-failure.md).** A node that was ending on SIGTERM answered a good request with 500 `internal`, since its read of the store was cancelled. With 32 readers that came in 14 of 60 such stops, and in none of 60 kills |
| P8 | `slow_restarts-9101` | **New: [B162](B162-a-finalize-vote-barred-by-a-skip.md), left over from [B55](B55-one-restart-on-slow-links.md):** 21.2 s after a plain restart. Two validators had kept a block, and the next round was skipped. Their floors then barred its finalize vote, so it was final only with a later block, whose leader waited first. Six aimed restarts were all barred so, and took under 15 s. In 32 more none was late |
| P49, P50 | `backlog` | Want of processor time, as in [B59](B59-blocks-too-large-for-their-leader.md). The 31 validators' two cores paid about 600 transfers a second, and 1,600 in run 8. So 33,682 had no receipt yet when the story gave up. Blocks were still paying, and never over 12 s apart. A replay on a busy host ended likewise. In another, which was allowed longer, all had a receipt after 53 s of the usual 90 |
| P7, P42, P64 | `checkpoints` | As in run 8. The chain made 3.9 blocks a second, and the follower served 0.5 s after height 768. On four cores it was late too, at 6.2 blocks a second. The mended story held |
| P88 | `long_stretch` | As in run 8. The record stops at height 438, and the 553 later receipts verify. The mended story held, with all 1,400 blocks in its record |

**In both runs the same gap kept `long_stretch` from comparing the feed's books with the chain,** so its part in P87 showed only that the feed was in time. No other record of run 9 stops short.

`old_disk` missed the first of its two faults: only the validator that it spares voted for the block, so the sieve had most likely closed before the proposal left. Played again, it made both and held.

Six more records, of five minutes each, went through the same checks, from scripts that are not kept. Their nemesis also had reboots, all three forms of an old disk and one slow uplink.
They ran under the SDK's queue and feed (1,846 orders), under three `tessel send` at a time (365 calls), and with an archive validator and a follower of followers. Their one true breach was that 500 again, in a feed's stream.

## Run 10, traced

At 4d534cfe, with seeds 10101 to 10103, once, in 14 minutes, and with the check unchanged. The program was a release build of that code, made beforehand and named by `--tessel`.
Nothing was played again. Each broken verdict is a known bug.

| Promises | Story | What it was |
|---|---|---|
| P6, P23, P24, P26, P35 | `old_disks_imaged` | [B1](B01-a-third-of-old-disks.md): the chain forked at height 8, payments with receipts were lost, and nodes halted and named three. Its two other forms held, and so did `old_disk` in all three |
| P11 | `empty_disks` | [B62](B62-a-third-of-empty-disks.md): nothing was final for 61 s, when the story gave up. The logs say to run `tessel signer init` |
| P9 | `far_behind_archived` | [B52](B52-seven-minutes-behind.md): 69.2 s, while the archive fetched and executed the 900,000 transfers that it had missed. Its cores were 77% idle |

**Not traced:** that archive reached height 161 of 306 in 15 s, and then stood there for over 10 s, and later at 216 for over 5. That would fit its two peers' [rations of history](../docs/protocol/wire.md), but no log shows it.
B1 and B62 were matched by their stories and breaches, and not vote by vote.

P8 held, but narrowly: one reboot in `slow_restarts_rebooted` took 19.5 s of the 20 allowed, so this run does not clear B79. `far_behind` took 0.7 and 13.5 s, and `backlog` 9.4 s at most.
The mended `checkpoints` and `long_stretch` held, and so did P63, which B155 broke in run 9. Every story made its fault, and every forgery was noticed. The slow tests were not run.

## The slow tests

Each ran once at each commit, on three cores, beside other work. They are in no column.

| Promises | Test | Commit | Result |
|---|---|---|---|
| P89, P90 | `cargo xtask bridge` | fa403f5 | Passed |
| P78 | `cargo xtask monitoring` and `cargo xtask package --check` | fa403f5 | Both passed |
| P77, P72 | `cargo xtask operate` | d723947 | Passed. A first try ended in its build, on a full disk |
| P89, P90 | `cargo xtask bridge` | ba7568dd | Passed, all 124 |
| P78 | `cargo xtask monitoring` | ba7568dd | Passed. `package --check` was not run again. `deploy/` is as it was at fa403f5 |
| P77, P72 | `cargo xtask operate` | ba7568dd | All three drills passed. All 192,500 transfers were paid, and no slot was missed |
| P17 | `vote-fan-in` in the simulator, with seed 1 | d723947 | Every promise held. That is 1,200 validators, but 10 transfers a second and 1,000 wallets |
| P20 | `cargo xtask test` | | Not run here. It is a part of `.ci/run` |

## Seen at 1f00fe2, and not traced then

| What was seen | What is known now |
|---|---|
| `checkpoints` failed in run 2 | [The story's fault](changed-tests.md#the-story-checkpoints) |
| On a full core, a validator with an old disk stayed at height 7 for 140 s | **Not reproduced.** With such a chain on one core, one that was 600 blocks behind was back in 18.2 s at 1f00fe2 and in 11.5 s at fa403f5, in one run each. Two things that could cause it are mended: history had no share of a full core, and a slow snapshot was thrown away ([B57](B57-a-snapshot-thrown-away.md)) |
| Memory rose from 188 to 245 MB in [two hours](runs/README.md#two-hours) | **No leak was found, and the soak was not run again.** New accounts explain 46 MB by arithmetic. At fa403f5, one validator at 4,000 transfers a second and with no new accounts rose to 135 MB until it began to prune, and stayed at 131 MB for the next three minutes. With new accounts it had 135 to 143 MB. Both runs were then overloaded, and say nothing of hours |

## The later stories, at 1f00fe2

These were added for the known bugs. Each ran by itself against the programs and the SDK of 1f00fe2, with seed 1.

| Story | Bug | What the record showed |
|---|---|---|
| `failed_sync` | B6 | An archive was back at height 8 after a clean reboot, and had shown 15. That was one of its three failed syncs |
| `rotten_halt` | B7 | A halted follower started with no culprits |
| `rotten_store` | B8 | `nonce_used`, 13 times, of transfers that were paid |
| `new_config` | B9 | The archive's history began at 257 |
| `late_archive` | B10 | It lacked 209 of the 400 bodies that its upstream served |
| `power_cuts` | B12 | After the third cut a validator never started again |
| `restored_queue` | B17 | Orders were paid twice, and `cancel` was true of one that was paid |
| `lying_upstream`, `cut_off_upstream` | B19 | 120 and 137 answers from the past |
| `lost_block` | B31 | Nothing was final for 61 s, when the story gave up |
| `sdk_feed` | B33 | The feed stood still for 60 s. It did throw `Forked` when it was shown a fork |
| `garbage` | B34 | A validator took 541 MB more |
| `long_stretch` | B36 | The queue blocked with 750 orders open. The story is too short to end a feed, which takes 27,400 blocks |
| `sdk_queue` | | Held |

Five more were added at fa403f5, and ran against that commit's programs in the same way.

| Story | Bug | What the record showed |
|---|---|---|
| `shared_queue` | B17 | An order was paid twice |
| `upstream_in_the_past` | B19, B28 | 145 answers from the past, and `/ready` was a 200 29 s behind |
| `clocks_at_boot` | B76 | Nothing was final for 25 s, when the story gave up |
| `clocks_behind` | B84 | A follower that started was still `catching_up` after 61 s |
| `far_behind_archived` | B52 | With three minutes missed it held, with 17.2 s. So it now misses five, which has not been run at that commit |

## Run 11, traced

It was not a whole run. There were seven cores, which builds and simulations shared at load averages of 40 to 500, so 65 of the 115 stories were played, with development builds, in three batches as the code landed.
A story that was played in two batches counts with the later. No named test was run. **These were never played on this code:** `backlog`, `clocks`, `far_behind`, `far_behind_archived`, `long_stretch`, `nemesis_slow`, `new_wire`, `peak`, `pile_up`,
`pruned`, `queue_on_slow_links`, `ready_with_a_slow_clock`, `shared_queue`, `silent_name` in both forms, `slow_links`, `slow_restarts`, `slow_return` in both forms, `starved`, `switched_off`, `unfinalized`, `upgrade_stopped` and `upstream_gains_old_blocks`.
`long_absence` was played only by its author. The other 25 were played once on earlier commits of that day, and are in no verdict. They held, but for `any_cut` and `nemesis_quick` below.

Six of the eleven broken promises are the known ones: B1 in `old_disks_imaged`, and B62 in `empty_disks`.
The other five are all from the first play of `slow_uplinks`: streams fell silent, and 93,855 transfers were unsettled after 90 s.
**That was mostly the story's fault.** Its clients read every feed and receipt through the same 10 Mbit/s as the datagrams, where the script that it came from read no feed. All these runs had seed 858145, and a shared machine:

| What the 10 Mbit/s carries | bc055182 | That day's code |
|---|---|---|
| Everything | The same three checks fail, with 90,130 unsettled | As above |
| The datagrams, and the payers' answers | Not run | `waiters_are_told` fails, with 100,247 unsettled |
| The datagrams alone, as now | No stream is late. The backlog drains in 71, 51 and 92 s | No stream is late. It drains in 76 and 72 s. Twice it had not after 90 s, with 500 and 15,272 left |

Finality never stood for over 10.3 s in the runs of that table that were read for it. The load is about four times what these links carry, so the backlog drains at their pace, and the drain's 90 s are marginal for both builds.
That limit is unchanged, so **`slow_uplinks` can still fail `everything_is_settled`.** The last two runs of each build were given 150 s, only to time them. So few runs cannot say whether the newer code is slower here.

These failed on the way:

| Story | What it showed | Then |
|---|---|---|
| `any_call-22470`, `any_cut-17677`, `any_call-406305` | One read that failed as a node started made it stop, call a sound store damaged, and advise moving it aside. After the first fix it went on, and still said "damaged" | Mended twice. `any_call-406305` then held. `any_cut` was not played again |
| `snapshots-2740`, `archives-14292` | An archive that was still fetching answered 410 for blocks that it had a second later, so a reader of its feed skipped them | It now fetches them or answers 503. `archives-406305` held |
| `snapshots-406305` | A new follower stood for 20 s until the next saved state, since both its upstreams had come back by a later one | They now fetch the bodies for it. The same seed then held, on a quieter machine |
| `relapse-745143` | A validator that knew its record to be an old copy no longer said so for over 20 s | Mended. `relapse-406305` held |
| `nemesis_quick-5067` | `keeps_what_it_says` took for granted that `history_start` only rises | [The check was wrong](changed-tests/black-box.md). The same record then held |
| `handed`, once | Its twins did not fork, since their own `init` had marked them as late founders | The rig was wrong. It held twice afterwards |
| `snapshots-406305`, `plain-406305` | Forgeries went unnoticed. The first no longer made a block go missing. The checks of the second are skipped while the cores are full, as they were | The first was replaced. Both held in the last batch |

## Run 12, traced

At af2bef64, with seeds 485184 to 485186, once, in 17 minutes, on a release build. Its chains have no epochs. `new_wire` and the named tests were left out, and `slow_uplinks` was the mended story, which held.
It was run by an author of the fixes. A few simulations and two small builds ran beside it.

| Promises | Story | What it was |
|---|---|---|
| P6, P23, P24, P26, P35 | `old_disks_imaged` | What is left of [B1](B01-a-third-of-old-disks.md). Those who know better start after 15 s, and starters listen for 11. The three stories with slow or late witnesses held |
| P11 | `empty_disks` | [B62](B62-a-third-of-empty-disks.md) |
| P8 | `slow_restarts-485185` | 20.3 s after a plain restart of five on links of 1.9 s. It fits [B162](B162-a-finalize-vote-barred-by-a-skip.md), and was not traced vote by vote |
| P55 | `far_behind` | **New: [B254](B254-a-stream-that-waited-in-silence.md),** and mended afterwards |
| P73 | `any_bit` | [The story's fault](changed-tests/black-box.md). In 78 of 200 flips the follower went back, as it now should, and had no peer to catch up from. None forgot the fork |

Four faults of the check itself are not mended:

| Story | What it was |
|---|---|
| `crashes` | A forgery lowers the last status. That was sent 2 ms before the answer that reported the last block, and the check compares only with the latest report. It should compare with the latest before the question |
| `plain` | The forgery of a stream that never tells went unnoticed. It was not traced. In run 11 that was since the cores were full |
| `checkpoints` | The validator's hole was not seen open around a kill, so the story did not show what it is for, and one forgery had nothing to change |
| `api_flood` | The story's own process ran out of its 20,000 files |

**Afterwards,** with the same seeds: `far_behind` held with B254 mended, and `api_flood` held unchanged. The changed `any_bit` was played twice, once before its second reading and once after, and 73 and 74 flips sent the follower back.
The second play held. **The first broke P73 once:** after one flip in the log the follower had its height, and answered 503 for some receipts, but `/health` was 200. That is no wrong answer. It was not traced, and the story's rule stands.

## Run 13, traced

At 8316f049, the first with twenty beats, once, on a release build. An author of the changes ran it. It was stopped after 18 minutes with `full_disk` unfinished, and its verdicts were put together from the stories' own files.
`upgrade_with_epochs` is left out, since it was given a release that has no epochs.

| Promises | Story | What it was |
|---|---|---|
| P49, P50 | `unfinalized`, `slow_uplinks` | **New, and open:** [B267](B267-a-backlog-after-a-long-stretch.md) and [B268](B268-collapse-on-thin-uplinks.md) |
| P6, P23, P24, P26, P35; P11; P73 | `old_disks_imaged`; `empty_disks`; `any_bit` | As in run 12: B1, B62, and one flip after which some receipts got 503 |
| P29 | `crashes` | The check's fault, and not mended. It dates a round by its last proposal. A deputy's block was final 20 s before the stall, and the paused leader proposed in that round when it woke, 55 s later |
| P7, P13, P27, P41, P64 | `disks`, `lone`, `private` | Probably the machine: their clients were up to 7, 17 and 37 s late. In `disks` a node's own log has a final block after 3 s, where the clients saw one after 50 |

`crashes`, `disks` and `lone` held when played again with the same seed and clients under 4 s late. `private` was not played again. The verdicts above stand as they fell.
`returns` and `api_flood` broke down, and `checkpoints`, `clocks`, `plain` and `upstream_in_the_past` did not show all that they are for.

## Run 14, a partial one

At ee9f56e8, once, on a release build, by someone who wrote none of the code. It was not a whole run. Three batches ran side by side, and the verdicts were put together from the stories' own files.
The first batch shared its cores with CI for its first 80 s. Nothing was played again.

| Story | Checks that failed | Its clients were late by up to |
|---|---|---|
| `crashes` | `finality_resumes` | 17.33 s |
| `disks` | `finality_resumes`, `every_order_is_settled` | 16.56 s |
| `empty_disks` | `finality_in_five_slots` | 0.94 s |
| `handed` | `finality_resumes` | 13.12 s |
| `lost_block` | `story_took_hold` | 0.13 s |
| `lost_stores` | `waiters_are_told` | 9.69 s |
| `old_disks_imaged` | `votes_never_conflict`, `one_block_at_each_height`, `confirmed_is_never_lost`, `catches_up_first`, `nobody_is_accused` | 0.48 s |
| `partitions` | `final_within_three_slots` | 6.27 s |
| `private` | `a_fork_convicts_a_third`, `finality_resumes` | 15.80 s |
| `relapse` | `final_within_three_slots` | 11.55 s |
| `returns` | `finality_resumes`, `held_for_a_slot`, `was_met_while_behind`, `forgeries_are_noticed` | 15.18 s |
| `snapshots` | `held_for_a_slot` | 1.66 s |

`old_disks_imaged` and `empty_disks` match [B1](B01-a-third-of-old-disks.md) and [B62](B62-a-third-of-empty-disks.md). [The other ten were traced later](243-the-clients-were-late.md).

**Held:** `backups`, `changes`, `every_founder_replaced`, `fork`, `halt`, `keys_gone_wrong`, `late_witnesses`, `lying_upstream`, `nemesis`, `nemesis_quick`, `nemesis_small`, `old_disk`, `old_disk_imaged`, `old_disks`, `old_disks_copied`, `power_cuts`, `second_copy`, `short`, `slow_return`, `slow_uplinks`, `slow_witnesses`, `switched_off`, `torn_write`, `unfinalized`, `upgrade`, `upgrade_and_change`, `upgrade_halted`, `upgrade_stalled`, `upgrade_with_epochs`.

**Not played:** `any_bit`, `any_call`, `any_cut`, `api_flood`, `archive_behind_a_gap`, `archives`, `as_typed`, `astray`, `backlog`, `bad_files`, `blocked_log`, `bodies`, `busy_disk`, `checkpoints`, `clocks`, `clocks_ahead`, `clocks_at_boot`, `clocks_behind`, `cut_off_upstream`, `empty_record`, `failed_read`, `failed_sync`, `far_behind`, `far_behind_archived`, `fees`, `full`, `full_disk`, `garbage`, `garbage_from_many`, `init_before_the_genesis`, `kept_history`, `kill_in_a_snapshot`, `killed_retiring`, `late_archive`, `lone`, `long_absence`, `long_stretch`, `lost_vote`, `moves`, `nemesis_slow`, `new_config`, `new_rules`, `new_wire`, `old_disk_copied`, `outbound_proxy`, `payrolls`, `peak`, `pile_up`, `plain`, `preflight`, `pruned`, `pruned_queue`, `queue_on_slow_links`, `ready_with_a_slow_clock`, `relocation`, `restored_queue`, `resumed_leader`, `rotten_halt`, `rotten_store`, `rules`, `sdk_feed`, `sdk_queue`, `secrets`, `shared_queue`, `short_statements`, `silent_name`, `silent_name_restarted`, `single`, `slips`, `slow_links`, `slow_restarts`, `slow_restarts_rebooted`, `slow_return_archived`, `slow_witnesses_rebooted`, `spent_ration`, `stale_upstream`, `starved`, `ten_moves`, `thin_volume`, `typed_payrolls`, `undone_change`, `unread_rot`, `upgrade_stopped`, `upstream_gains_old_blocks`, `upstream_in_the_past`.

## Run 15, traced

At ae0ab061, once, on a release build. Someone who wrote none of the code read the records. Three idle chains shared four of its cores for six minutes, and CI and other work shared them for the last stories. Nothing was played again.
**The fixes after that commit were not checked.** Not played: `new_rules`, `new_wire`, and the named tests.

| Story | What failed | Cause |
|---|---|---|
| `old_disks_imaged` | A fork, and lost payments | [B1](B01-a-third-of-old-disks.md) |
| `empty_disks` | The chain stopped | [B62](B62-a-third-of-empty-disks.md) |
| `any_cut` | A paid transfer was `not_found` | New: [B475](B475-not-found-after-a-failed-read.md) |
| `slow_restarts`, `slow_restarts_rebooted` | Nothing final for 21.1 s, and twice for over 20 s | They look like [B162](B162-a-finalize-vote-barred-by-a-skip.md) and [B79](B79-a-quick-reboot-on-slow-links.md). The votes were not traced |
| `unfinalized` | 54,975 transfers had no receipt after 121 s | Not traced. The chain was making empty blocks by then, which fits [B267](B267-a-backlog-after-a-long-stretch.md). It ran beside CI, and held in run 14 |
| `pruned_queue` | Two orders stayed open after a restore | Later reproduced as [B511](B511-reconciling-one-by-one.md). It ran beside CI, on cores that were 3% idle |
| `disks` | Late, and at last the chain stopped | Its core had no idle time, and the nodes themselves took 47 s to recover from one fault. So an empty validator had not rejoined when the story emptied two more, which is B62 |
| `crashes`, `handed`, `private`, `astray`, `snapshots` | Late blocks or answers, and `private` saw no fork | [The clients were late](243-the-clients-were-late.md), by 2 to 24 s. By the traces of the first four, every recovery took 13.2 s at most |
| `halt` | A restarted follower showed no evidence in time | It had halted as it started. The clients, up to 12 s late, first asked it 1.7 s after the deadline |
| `clocks_at_boot` | 235 proofs did not verify | Clocks a day ahead ended the epoch, and the story gives the checker no handovers. So those proofs are unchecked |
| `checkpoints`, `full`, `torn_write`, `upstream_in_the_past` | They did not make their faults | Not traced. `full` filled a block to 63%. Two forgeries of `checkpoints` went unnoticed |
| `plain` | A stream that never tells went unnoticed, and the check of statements has no forgery | The check's own faults. The first is not traced |
| `payrolls` | Orders stayed open twice, first 30 after the fee was raised | `tessel pay` refused the story's file, which has no header, since an amount and a tag could be one number with a comma. All were paid later. So a file across a rise of the fee was not tested |

## Run 16, traced

At 0a196678, once, on a release build, by someone who wrote none of the code. It took 22 minutes, and five simulations and a build shared its cores for the first 70 s. Nothing was played again.
**Changes after that commit were not checked.** Of the 134 stories, 127 were clean. None broke down or missed its fault, and every forgery was noticed.
The five upgrades from bc055182 held, and so did `upgrade_with_epochs` from 48dd9897, `new_wire` and `new_rules`.

| Story | Promises | What failed | Cause |
|---|---|---|---|
| `old_disks_imaged` | P6, P23, P24, P26, P35 | A fork, and lost payments | [B1](B01-a-third-of-old-disks.md), which the story is written to show |
| `empty_disks` | P11 | The chain stopped | Likewise [B62](B62-a-third-of-empty-disks.md) |
| `nemesis_small`, one seed of three | P24, P36, P64, P65, P67, P80 | A validator with an old disk took 130 s to catch up | The product's, and **not traced to its root.** It looks like [B540](B540-catching-up-on-a-full-core.md), and is worse than that was known to be |
| `slow_restarts_rebooted` | P8 | Nothing was final for 21.0 s, after one reboot of 14 | [B79](B79-a-quick-reboot-on-slow-links.md). A leader rebooted just after its vote to justify its block 33. It resumed after 7.3 s, and could neither finalize 33 nor justify 34. Round 34 was skipped at 11.7 s, and block 35 was proposed at 13.2 s and took four hops |
| `unfinalized` | P49, P50 | 20,676 transfers had no receipt after 120 s | It fits [B267](B267-a-backlog-after-a-long-stretch.md). The chain was well after 7.4 s, and 19,634 of those transfers were in final blocks by the record's end. The other 1,042 were not traced |
| `unfinalized` | P55 | A stream brought nothing for 5 s | The check's own fault, most likely. Its clients stalled for 4.99 s just then, and read the next block as they woke |
| `any_cut` | P21, P27, P47, P53, P66 | One request for a paid transfer got 410 `history_unavailable` | The product's. The follower's file system had just been shut down, so it could not read block 143, and answered as [B475's fix](B475-not-found-after-a-failed-read.md) intends. But its status claimed that block before and after, and it gave the receipt 1.1 s later, once restarted. Nothing was lost |
| `any_call` | P73 | The log said that a file of headers was damaged and had been mended | The product's, and a false alarm. One read had failed, and the store took that for damage. The node went on, and no answer was wrong |

**The named tests were not run at this commit.** Their results are taken from the logs of CI at 29aa4c1d, a few commits earlier, by each command's own programs and filters. The pool's allowances, the inbox and the lab's checker changed in between.
The 14 quick ones passed there, and so did the SDK's. Two failed, which accounts for four of the 25 broken promises:

| Tests | Promises | What failed |
|---|---|---|
| `bridge` | P89, P90, P100 | One test did not expect the relayer's new `onFork` argument. 4360205b changed that test |
| `spec`, which stands for all of CI | P20 | The models and the traces passed. L1's planted bug no longer fitted the source, and L16 had none, until 0ea90fe0. Five of the lab's tests failed too, in `links`, `audits` and `reseating` |

Not run: `fan_in`, `fuzz`, `monitoring`, `operate` and `package`.

## A partial run after 16

At 1690a129 with seed 316120, for 15 minutes, by an author of the code. Of 134 stories, 60 ended and six of those failed. **None of the six is traced.** The first five rows held in run 16.

| Story | What failed |
|---|---|
| `kept_history` | A paid transfer was `not_found` once, at a validator that said it held the block |
| `nemesis_quick` | Nothing was final for over 61 s with five validators mended, and 700 transfers were unsettled. The follower was 2,000 blocks behind, on cores that were 4% idle |
| `nemesis_quick`, seed 316121 | A validator was still 600 blocks behind after 61 s |
| `any_bit` | Some receipts got 503 after a bit of the log was flipped. Its check failed 43 times |
| `peak` | A feed's stream brought nothing for 5 s, four times |
| `slow_restarts_rebooted` | Finality was late twice, first by 1.4 s, which fits [B79](B79-a-quick-reboot-on-slow-links.md) |

## Run 17, traced

This was an independent check, by a model that wrote none of the product's code. It ran once at e1aa0efd, on a release build, with the fresh seed 327568, and took 23 minutes on 28 cores. Another build was running as it began, and other work used the machine's other four cores.
No story, limit or seed was changed, and nothing was played again. **Changes after that commit were not checked.**

Of the 147 stories, 143 were clean. None broke down or missed its fault, and every forgery was noticed. No check found a lost payment or an honest validator's conflicting vote. `old_disks_imaged`, which forked the chain in run 16, held.
The upgrades from bf61214a held, and so did `new_wire` and `new_rules`. The clients were at most 3.1 s late.

| Story | Promises | What failed | Cause |
|---|---|---|---|
| `empty_disks` | P11 | The chain stopped after three disks came back empty | It is [B62](B62-a-third-of-empty-disks.md), which the story is written to show |
| `slow_restarts_rebooted` | P8 | Seven times, nothing was final for the 61 s that the story waits | It is [B850](B850-a-wait-for-witnesses.md), which the story is written to show. Each time three or five validators had rebooted while two of the seven were down. The chain went on within 12 s of the operators' vouching |
| `checkpoints` | P53, P67 | Two nodes that started from a checkpoint answered `busy` 2,514 times, for blocks and paid transfers from before it | **The check is out of date, and is not mended.** `a_hole_hides_no_payment` allows only `history_unavailable` and `catching_up`. Since [B1080's fix](B1080-unavailable-before-a-checkpoint.md) a node says `busy` for what it is about to fetch, as [the manual](../docs/use/api.md) describes. Every breach was that answer, and the last came 1.1 s after the story let the withheld headers through |
| `store_soak` | None names this check in this story | Five times, a validator's status was below the height that it had shown before a power cut | **The check is wrong here, and is not mended.** The validator came back from the power cut at that height, 808. It went back only after the story later deleted a file of headers, and again after it flipped a bit in an era. It said `catching_up`, and was past its earlier height about a second later. The story allows that of a damaged store, but `reboots_lose_nothing_shown` keeps the floor of the last power cut even so |

The verdicts stand as they fell, so a whole run will fail in those two checks until they are replaced. In `store_soak` that depends on the order of its faults.

**Not run:** the named tests, quick and slow, which are all that checks 84 of the promises. CI runs the quick ones, and its results are not counted here. Another 122 promises have no check in the black box. The run upgraded only from bf61214a, and its soak lasted ten minutes.

**Earlier, at 65afbc39,** an independent check, by a model, ran `cargo xtask operate` on six shared cores, and it failed in two of its five groups. `upgrade_stalled` from 1f00fe2 waited for witnesses, and [that story now expects the wait](changed-tests/witnesses.md#an-upgrade-in-a-stall-from-a-release-with-no-mirror).
In `upgrade_stopped` from bc055182 the old build did not catch up in 61 s, before any upgrade, on cores that were 0% idle. That was not traced further, and the same seed held on two cores of its own. `operate` was not run again as a whole.
That check also ran the 88 scripts that had reproduced the bugs of an earlier review, B540 and most of B600 to B682, and none showed its bug. Of those, 84 ran unchanged, though four gave a verdict only on a later run with less crowded cores.
The other four can no longer set up their forks, since their culprits wait for witnesses. They showed no bug once those culprits vouched. The scripts' controls were not run.

## Partial runs after 17

A model that wrote none of the product's code played these, on release builds and six shared cores. It also replaced [the two checks](changed-tests/two-stale-checks.md) that run 17 found wrong. Nothing was played again with the same seed, but for run 17's `store_soak`.

| Build | Stories | Result |
|---|---|---|
| 20d67d01 | `checkpoints` (411728) and `store_soak` (327568) | Both broke the old checks, and their records pass the new ones. `checkpoints` (800516) held |
| 20d67d01 | All five upgrades from 1f00fe2 (297514), all seven from bf61214a (13688), two each from bc055182 (418322) and 48dd9897 (178529), `new_wire` and `new_rules` (507503) | Held. They were started by hand, and not by `cargo xtask operate` |
| 20d67d01 | Eight runs of the four nemesis stories (277761, 699325, 26031, 27355, 23888) | Held |
| f2ef3e83 | 21 stories of seats, stores and the nemesis (493275), `store_soak` (552020), and five more (454279) | `checkpoints` failed once, on a right `busy`, and that check was widened. The rest held |
| About 9d311ce4 | 11 stories of seats, stores and releases (587694), and four with `checkpoints` among them (681581) | Held |

## Run 18, traced

This was an independent check, by a model that wrote none of the product's code. It ran once at bb7feee4, on the release build that CI had installed, with the fresh seed 253591, and took 23 minutes on 28 cores. Builds and other tests shared the machine for part of it.
No story, limit or seed was changed, and nothing was played again. **Changes after that commit were not checked.** They include fixes to how `tessel pay` and the SDK treat ids and tags.

Of the 147 stories, 145 were clean. None was left out, broke down or missed its fault, and every forgery was noticed. No check found a lost payment or an honest validator's conflicting vote.
`checkpoints` and `store_soak` held under [their new checks](changed-tests/two-stale-checks.md). The upgrades from bf61214a held, and so did `new_wire` and `new_rules`, whose two edited builds were made from b2149b57. The clients were at most 2.93 s late.

| Story | Promises | What failed | Cause |
|---|---|---|---|
| `empty_disks` | P11 | Nothing was final for the 61 s that the story waits, after three disks came back empty | It is [B62](B62-a-third-of-empty-disks.md), which the story is written to show. The logs say that fewer than two thirds had answered with their signing records |
| `slow_restarts_rebooted` | P8 | Nine times, nothing was final for about 60 s, until the story stopped waiting | It is [B850](B850-a-wait-for-witnesses.md), which the story is written to show. Each time three or five validators had rebooted while two of the seven were down, and they waited for witnesses. The chain went on within 12 s of the operators' vouching |

**Not run:** the named tests, quick and slow, which are all that checks 84 of the promises. CI passed at that commit, and its results are not counted here. Another 122 promises have no check in the black box. The run upgraded only from bf61214a, and its soak lasted ten minutes.

## A partial run after 18

[Entry 605](605-every-promise-and-its-check.md#the-run) has the first run with lanes, and traces its failures.
