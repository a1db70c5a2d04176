# The independent check

*First written on 2027-01-04, in 0e8319d.*

The lab's checker was written beside the system, and shares its types and its authors' assumptions. [blackbox/](../blackbox) was
written by someone who read only the requirements, the documents, `/openapi.json` and `--help`. It shares no code with Tessel.

## What is promised, and what checks it

| Promise | Made in | Check |
|---|---|---|
| What an honest node calls final is never reverted; heights are the same everywhere | promise 1 | `never_reverted` |
| A node reports only what it has synced | S6 | `remembers_what_it_reported`, for kills only |
| After a fork every honest node names a third, with no help from the culprits | promise 2 | `a_fork_convicts_a_third` |
| Evidence and all other proofs verify offline, as the formats page says | promise 2, formats | `proofs_verify`, `tessel_verify_agrees`, the vectors |
| No crash, delay or partition halts a node or gets an honest one named | forks | `only_the_guilty_are_named` |
| A halted node issues no proofs, stays halted, and learns again if wiped | forks | `halted_stays_halted`, `a_fork_convicts_a_third` |
| A transfer is acknowledged only once final, and only that is a 200 | promise 3, API | `acknowledged_only_when_final` |
| No honest validator signs conflicting votes, whatever becomes of its disk | promise 4 | `no_conflicting_votes` |
| Finality resumes within five slots, with delays under 2 s | promise 5 | `finality_resumes` |
| Finality takes at most three slots | the requirements | `final_within_three_slots`, while there is no fault |
| Nothing is final without a quorum | S1 | `nothing_final_without_a_quorum` |
| The feed hides, repeats and invents nothing | exchanges | `feed_is_whole`, `money_adds_up` |
| A nonce is paid once, in order, signed, covered and in time; fees are burned; balances are right | formats | `money_adds_up` |
| `expired`, `nonce_used` and a failure proof mean never paid | API | `failed_means_never_paid` |
| Sending again is safe, and ends in a receipt or a failure proof | exchanges | `every_order_is_settled` |
| A node holds a pending transfer until it is settled or the node crashes | API | `pending_is_held` |
| Bad input is refused, with a reason | API | `bad_input_is_refused` |
| A node with an old or empty disk catches up before it answers | operators, API | `catches_up_before_answering` |
| Its `pending` and `insufficient_funds` never come from the state that it left with | API | `verdicts_are_current` |
| It holds a submission until it has caught up, and refuses only after a slot | API | `held_for_a_slot`, `was_met_while_behind` |
| It passes the transfer on all the same | API | `every_order_is_settled`, for one that is sent only once |
| After a snapshot it gives receipts and every other proof, and can be followed | protocol, API | `proves_again`, `proofs_verify` |
| An archive keeps every body | operators | `an_archive_has_every_block` |
| A node with such a disk, or a damaged record, votes again by itself on a live chain; also through a snapshot | operators, forks | `finality_resumes`, with a quorum that needs it |
| One upstream cannot hold a follower back | operators | `finality_resumes` |
| A node ends by itself only if its disk fails | operators | `no_node_ends_by_itself` |
| Founders get the same id; a validator may come late or move; a second process or an open key file is refused; with no record it waits out a stall | operators | by hand |
| The SDK's examples can be killed, and credit and pay once | exchanges | by hand |

**Not tested here:** 1,200 validators, 3,000 transfers a second, 2 MB blocks and the costs in CPU, memory and traffic (each chain
has 7 validators and about 30 transfers a second); a fork of 300 slots (this one lasts 20); validators that lie, beyond
doubled keys; floods and the API's limits; power cuts, full disks and damaged stores; the feed as a stream; the
systemd unit; the specification. Votes travel encrypted, so `no_conflicting_votes` sees a vote that reached no certificate
only in its signer's own trace.

A second reader compared the list with the requirements and the documents at `1856d7c`. It has all five promises. These lesser
ones are **not tested here** either: the odds in [liveness.md](../docs/protocol/liveness.md), and finality on links of 3 s and 6 s; that a lone
offence is recorded and spread; forged and replayed datagrams, and false history from a peer; `/ready`, and each error's `retry`.
S7 and the rules for starting are seen only through their effects.

A third reader, who had read the code, compared the list with the documents at `53426fc`, and added the five rows on holding, snapshots and
archives, with the stories `returns` and `snapshots`. No older check, story or limit was changed, and the new checks run on the older stories
too. Also **not tested here**: the limit of 24,000 held submissions; a fork met by a node that has taken a snapshot, and so holds fewer
finalize certificates; lost shards and shared links, since these blocks are small.

## Findings

**A follower believes an upstream that has not caught up itself.** All nodes are killed. A follower comes back with an old disk,
and its upstream with an empty one. The upstream rightly refuses clients, but the follower takes its word for how far the chain is.
For 9 s, until other validators returned, it was `running`, gave balances and nonces of height 2 where 29 was final, and did not
know transfers that had been paid. Every answer was true of the height that it named. The `disks` story finds it. With three
upstreams it showed in two runs of three, so the story also has a follower with only that one. `3e34e63` fixed it.

**The check itself was wrong once.** In `pruned`, a double spend's loser was never settled. Its client chose a node at random 37
times and never hit the only archive, where the API says to ask one after `history_unavailable`. It now does. The check and its
limit are unchanged.

**The status can trail a receipt.** At `b8c3f0f`, in `pruned`, a follower gave receipts of height 374, and a status asked for 2 ms later
said 373. The core publishes a final block at once, and its status only after the rest of that step's work. Nothing is lost or reverted, and
the next request saw 374. But `remembers_what_it_reported` is right to object, and is unchanged. That code was as at `fb2a366`.
`fd8a64d` fixed it: the status now takes the published block when that is newer. The race is rare and has no test of its own, so one clean run shows little.

**One breach in that run was the tester's doing.** In `crashes`, a paused validator died of SIGHUP at the instant when the shell that had put the
check in the background exited. A stopped `sleep` dies the same way. So that validator was restarted 8 s after it should have been resumed.
Run the check in the foreground.

**Reading the code found two faults that these stories did not.** An empty disk could sign too soon if its clock crept right (fixed in `9079584`).
An archive could give up its history after one lost request (`2e89d54`). Each has a test in `crates/replica/tests`. `snapshots` aims at the second,
but passed before the fix, so it is no guard against it.

Smaller things:

- A pruned node answered `history_unavailable` for that transfer although its rival was final 2 s before, in a block that the
  node held. That is as documented, but it sends clients to an archive for the fate of a fresh double spend.
- A node that catches up logged `running` at height 28 while it held 30 headers. No request fell in that moment.
- Slot 1 of a new chain had no block at `d5f1b54`, so the first was final 8 s after the start.
- The operators' guide left out where `alice.json` and `/etc/tessel/network` come from, that a follower cannot reach an API
  on its default address, and `--home` for `signer init`. The exchanges' guide gave an `init` command that does not run. The
  formats page did not say how accounts are numbered. All are corrected. That page was otherwise enough: the verifier
  judged all 27 vectors rightly the first time.

## Runs

On 32 cores shared with other work, at a load of 80 to 200, and of up to 17 for `1856d7c`. Recoveries are until the last node reports a block whose slot began
after the fault ended, and may take 20 s. The counts leave out the fork.

| Commit | Stories | Transfers paid | Recoveries | Slowest | Breaches |
|---|---|---|---|---|---|
| `d5f1b54`, before paired slots | all but `backups` | 19,324 | 20 | 15.8 s, all killed at once | the follower |
| `b8a6c10` | all | 25,212 | 26 | 14.0 s, four old disks at once | none |
| `b8a6c10` | `disks`, with the second follower | 5,015 | 7 | 10.5 s | the follower |
| `0e8319d` | all | 24,583 | 26 | 15.5 s, all killed at once | the follower; the client that missed the archive |
| `8515e8f`, after both fixes | `disks`, `pruned` | 10,594 | 10 | 10.2 s, a lost store in a stall | none |
| `1856d7c`, run once by the second reader | all | 24,093 | 26 | 12.7 s, one-way cuts healed to delays of 1.5 to 1.8 s | none |
| `53426fc`, while the two stories were written | `returns`, `snapshots` | 8,070 | 6 | 10.2 s, two that were behind and are needed | Four, from two mistakes in `snapshots`: an archive's configuration, and a block that it never asked for |
| `53426fc`, after mending those | `snapshots` | 5,325 | 3 | 1.5 s | none |
| `b221f3e`, run once | all eight | 34,367 | 32 | 11.7 s, one-way cuts healed to delays of 1.5 to 1.8 s | none |
| `b8c3f0f`, run once, since a rule had changed again | all eight | 31,659 | 32 | 13.2 s, the same | **The status that trailed a receipt**; the SIGHUP |
| `fd8a64d`, run once, after the last fixes | all eight | 34,939 | 32 | 13.1 s, the same | none |

The last five runs had 10 or 16 cores, on a shared machine.

## A short story for CI

The check ran only by hand, and its stories have deadlines that a busy machine misses. `short` waits for blocks instead, and has only the checks
that set no deadline. Every run so far, with seed 1 and on two cores:

| Beside it on those cores | Result |
|---|---|
| A build | Passed in 63 s |
| 16 busy loops | No breach, but the check itself broke: no answer had been `pending`, and two forgeries need one. The story now makes one |
| Nothing of ours | Passed |
| 16 busy loops | Passed in 72 s |
| 16 busy loops at a higher priority, which leave each node a few hundredths of a core | Passed, but only because the loops ended: until then nothing was final for 350 s. After 600 s the story gives up and fails |

## After the audits

A fourth reader listed the promises afresh at f1c3a0e, and added five stories and these checks. Each fails on a forged record in every run.

| Promise | Made in | Check |
|---|---|---|
| A low fee, a missing opening fee and a weak key are refused with their own `code` and `retry`, by every route, and never paid. Exactly both fees are enough | API, formats | `refusals_give_their_reason`, `forbidden_is_never_paid`, `every_rule_was_tried` |
| A transfer or a proof has one spelling, apart from white space, order and escapes | formats | the same, and `proofs_have_one_spelling` |
| In no phase is a status or balance older than a proof that the process gave | S6 | `status_is_never_older` |
| A record that is shown to be old counts as none, also after a restart | protocol | `an_old_record_counts_as_lost` |
| No clock makes a validator sign far ahead of a quorum, and the chain resumes once clocks are right | S8, promise 5 | `never_signs_ahead`, `clocks_were_wrong`, `finality_resumes` |
| An archive skips no body while an upstream is away | operators | `an_archive_never_skips`, `an_archive_has_every_block` |
| A follower of both branches, or of a halted node, halts. It then reports nothing higher, and a validator signs nothing | promise 2, forks | `a_fork_convicts_a_third`, `nothing_after_a_halt`, `was_tempted_after_a_halt` |
| `/ready` is a 200 only while blocks become final | API | `ready_only_while_finalizing` |

Still **not tested here**: clocks that creep; a follower that is no archive while its upstream is away; improper network keys in a genesis; the
refusal of a stale import. What is signed is seen only in each node's own trace. A status that trails a snapshot's tip is a race that these clients may well miss.

Every run, all with seed 1 and on 12 cores of a machine with 32. The load is the whole machine's.

| Node | Stories | Load | Slowest recovery | Result |
|---|---|---|---|---|
| f1c3a0e | `backups`, as it was | 45 to 56 | never | **Failed.** Old records that the quorum needed were given up, and the chain waited for an operator. That is the mended rule, but the threat model did not list it as a limit of promise 5. Now it does |
| f1c3a0e | the five new ones, and `backups` with imports | 49 to 57 | never | **`clocks` failed:** four validators had closed slots up to 179 by their fast clocks, and were still silent a minute after those were set right. [43](43-clocks-that-go-back.md) mends that. The rest held, once three slips in the new checking code were mended and the same records read again |
| 86ccb55 | all | 20 to 34 | 10.9 s | **`returns` and `snapshots` broke,** since they paid no opening fee. They cannot have run since fees came in. The rest held |
| 510789c | all | 44 to 82 | 12.2 s | **`fork` and `halt` made no fork:** a doubled key's copy saw its original's vote and gave up its record. So `halt` ended on a live chain, with 46 transfers in its last block whose request had not been recorded yet. The rest held |
| 510789c | all | 45 to 80 | 14.7 s | **One breach, the check's own:** in `backups` it took a killed process's answer for its successor's. With that mended, the same record passes |
| 0ece8f1 | all, and `short` beside them | 39 to 86 | 10.7 s | All 495 checks passed, and the 19 of `short` |

No run was repeated unchanged. [The changes to the stories](changed-tests.md#the-independent-check) have had [a second reader](changed-tests.md#a-fourth-reading-up-to-819ff04).

## Under rounds

A fifth reader, who wrote none of the node, ported the check, listed the promises afresh, and added seven stories. The formats page still described
slots then, so the header, the versions, the calendar and room came from `crates/protocol` and the vectors. The page that was written afterwards agrees with them. One gap is left:
the fields of a trace's events are only in `crates/replica/src/event.rs`. [The changes to older checks](changed-tests.md#the-black-box-under-rounds) have had a second reader.

| Promise | Made in | Check, and its story |
|---|---|---|
| Beats rise, and a slot holds at most `blocks_per_slot` blocks and 2,000,000 bytes | protocol, formats | `slots_keep_their_limits` and the verifier, everywhere. In `full` blocks come within 1% of their room |
| No block is final ahead of its beat, even with four of seven clocks fast | protocol | `never_final_before_its_beat`, in `clocks` |
| A transfer has expired only once a final block closes its last valid slot | formats, API | `proofs_verify`, `failed_means_never_paid` |
| Nobody signs in a round before a quorum has voted in the one before | S8 | `never_signs_ahead`, from all the traces together |
| An empty or old disk rejoins a live chain by itself, and a plain restart resumes a stalled one | L12 | `finality_resumes` with a quorum that needs it, and `no_conflicting_votes`, in `crashes`, `disks`, `backups` and `single` |
| A record that is shown to be old signs only the skip votes of one round | L12 | `an_old_record_counts_as_lost`, in `backups` and `relapse` |
| A fork that only an exchange's follower saw halts every validator, though the colluders are gone | promise 2, forks | `a_fork_convicts_a_third`, in `private` |
| So does one that only a feed showed, handed to one validator. The answer comes once it is on the disk | API, forks | the same and `halts_only_once_told`, in `handed`, for kills only |
| False evidence is refused, and accuses and halts nobody | API | `bad_input_is_refused`, `halts_only_once_told`: ten kinds, at every node |
| Offences go by rounds. Lone ones are spread and kept, and stop nothing | S5, forks | `lone_offences_spread`, `only_the_guilty_are_named`, in `lone` |
| A proposer that has both takes the transfer that pays a tenth more, and the loser's failure can be proved | exchanges | `a_tenth_more_wins`, `every_order_is_settled`, in `fees` |
| What must wait for room is still paid | API | `a_flood_fills_blocks_and_is_paid`, in `full` |
| A snapshot takes no final body off the disk | protocol | `bodies_outlive_a_snapshot`, in `bodies` |
| All of it holds with one block a slot | operators | the general checks, in `single` |

Still **not tested here**: a whole slot at 2 MB (in the one run of `full` that was read for it, the fullest had 1.5 MB); two and three blocks a slot; that a body is as long as
its header says, beyond its signatures; the order by fee in full blocks, `fee_now` and `outbid`; the SDK's and the Rust client's own handing in; Byzantine leaders;
and the case of promise 4 that is left open.

Every run of the timed stories, on 6 cores of a machine with 32, whose load was 20 to 90. Nodes are release builds.

| Node | Seed | Stories | Slowest recovery | Result |
|---|---|---|---|---|
| f6a0baf | 1 | ten of the old ones | 10.1 s | **Three failed, all by the test's fault.** `halt` tempted nobody, since its followers now had every validator halt. In `backups` and `relapse` a new clause on skip votes misread L12. [Both were replaced](changed-tests.md) |
| f6a0baf | 1 | `pruned`, and the new ones but `lone` | 4.1 s | All 309 checks passed |
| 5111af4 | 1 | those three, `snapshots`, `archives`, `lone` | 6.1 s | All 267 passed |
| e6ad6c2 | 2 | all, and `short` | 4.2 s among the rest | **13 stories broke,** since other work filled the machine's disk. Nodes ended with the message that the guide promises. The other eight passed |
| 014e3f1 | 2 | all, and `short` | 15.8 s | All 925 passed, with 56 recoveries |
| 744539d, since the start rule had changed | 3 | all but `fees`, `full` and the four with short slots | 10.4 s | All 631 passed |

Each slowest recovery of over 10 s followed one-way cuts that healed to delays of 1.5 to 1.8 s. `short` also passed on debug builds, as CI runs it, at
6da59cc and 744539d. None of these runs found a fault in the node.

## After the last fixes

A sixth reader, who wrote none of the node or the check, compared the lists above with the requirements and [protocol.md](../docs/protocol/safety.md) at d4218b5.
They have all five promises. The check was run once, unchanged, on 16 cores of a machine with 32, whose load was 16 to 69 when read.

| Node | Seed | Stories | Slowest recovery | Result |
|---|---|---|---|---|
| d4218b5 | 4 | all at once, and `short` beside them | 9.7 s, one-way cuts healed to delays of 1.5 to 1.8 s | All 925 passed, with 56 recoveries |

That shows that the last fixes broke none of this, and not that they work. These are **not tested here**: a repeat that colluders try to put off, a trickle of shards
and a block that a lock bars, which need Byzantine leaders; and that a validator whose record is ahead of its store answers as if it had none, since answers travel encrypted.

No story runs `tessel signer init`, and the command's own tests give it only homes that have no blocks. So it was tried by hand, with no load, on one of four real validators
while another was down: with its record deleted, with an old record beside its store, and with an empty disk after it had caught up. Each time the chain stood still until
`--accept-risk` was given, had gone on 5 s after the restart, and named nobody. The command refused without that flag, and while the node ran.

## Checkpoints and moves

A seventh reader, who wrote none of the node, compared the lists above with what the documents had come to promise by 86e8010, and added three stories.
No older story, check or limit was changed. The new ones await a second reader.

| Promise | Made in | Check, and its story |
|---|---|---|
| `tessel checkpoint` saves a final block with both its certificates | S6 | `checkpoints_are_final` |
| A node with a hole serves as any other. Of what it lacks it says that it cannot tell, and never that a paid transfer is pending or failed | operators, API | `a_hole_hides_no_payment`, `was_asked_with_a_hole` and the general checks, in `checkpoints` |
| It may be killed at any time, its hole closes, and a validator votes again | operators | `holes_close`, and `finality_resumes` with a quorum that needs it |
| A checkpoint of another branch halts a follower or a validator, with evidence | operators | `a_fork_convicts_a_third`, in `astray` |
| Peers follow a validator that moves, also one that was down meanwhile | operators | `peers_follow_only_a_move`, and `finality_resumes` with a quorum that needs both, in `moves` |
| A second copy at a new address stays in `starting`, and does not displace the first | operators | `a_second_copy_gets_nowhere`, and the same two |
| `tessel status` exits 0, 1, 3, 4 or 5 | operators | `status_exits_as_documented` |
| Every proof has its `kind` | formats | `proofs_verify` and the vectors, as before |

Every run, on release builds of 86e8010, with up to nine chains at a time on 12 cores of a machine with 32. Seeds were fixed beforehand. Transfers are those of
one branch, a receipt counts each time that it was given, and kills include those that end a story.

| Stories | Seed | Transfers paid | Receipts | Kills | Slowest recovery | Result |
|---|---|---|---|---|---|---|
| The 20 older ones, and `short` | 7105 | 126,414 | 78,384 | 362 | 12.0 s of 56, one-way cuts healed to delays of 1.5 to 1.8 s | All 944 passed |
| The new ones | 7105 | 9,673 | 11,220 | 80 | 16.4 s of 11 | No breach. **One forgery went unnoticed,** since it left in the proofs of account 0. With that mended, the same record passes |
| The new ones | 7106 | 9,460 | 11,059 | 80 | 16.4 s of 11 | All 159 passed |

None of these runs found a fault in the node. **The 16.4 s are a wait for a snapshot.** The upstreams' last one was older than the checkpoint, and the story withholds the headers
that lead back to it. So the follower waited for the next, which at a block a second can take 256 s. In one more run with nothing withheld, a follower served after 0.1 s.

Still **not tested here**:

- A validator that votes with its hole open. Only a cut holds that open, and once it had peers it closed within a second. The follower's stayed open for a minute.
- A fork inside the hole, a checkpoint with false certificates, and one given to an archive or to a node that has a store.
- That a node which sees its key run twice exits and writes `do-not-sign`. That addresses are kept on disk, since the validator that moved announces its own again.
- Upgrades and versions of the wire; who is alive; the pages; TLS and proxies; `keep_hours`; the SDK's queue of withdrawals; the bridge; the package.
- Fees that are never paid, and the new rules of L12 for a resumer's first round. `crashes` and `single` see those only as a chain that resumes.
