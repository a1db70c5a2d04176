# Tests that were changed, read a second time

**The rule.** When a fault test fails, the system is fixed. A test that is itself wrong may be replaced by one as strict, and
someone who did not make the change then checks it. These are the verdicts on each change to the checker, the scenarios, the
recovery table, the independent check and the tests.

## Weaker than what they replaced, and put right

| Change | Why it was weaker | Now |
|---|---|---|
| `rejoin` went from slots of 1 s to 4 s, after a recovery of 6.2 s at a machine load of 120 | The test was not wrong: five slots are five slots | It is back as it was, and the other is `rejoin-slowly`. Run once each on f0cc1ca: 2.5 s simulated, and 3.8 s as a drill with the seed that failed, at a load of up to 125. `rejoin-slowly`, with the seed that once stalled for 184 s, took 11.4 s |
| `explore` excused late recovery while a partition was bridged (e826772) | Promise 5 covers a side that makes a quorum with its bridge. The excuse had no limit, so it covered a stall for as long as the partition lasted | Removed. Seeds 30395 and 37797 then failed, until [0ef4ff1](28-late-without-an-adversary.md) fixed the system |
| Failing seeds were moved to a list that may be late (131a6ea) | It pointed to an explanation that was not written | Two of its four pass, and must. 34093 and 95388 failed until 0ef4ff1, and the list is gone. Other restarts on slow links are [still late](runs/simulations.md#after-a-restart) |
| `explore` gave far-off clocks to at most half, after failures (f62859c) | Right for recovery, since most clocks set the time. But safety assumes nothing of clocks, and lost those runs too | A test gives wrong clocks to most or all in 160 scenarios, and checks all but recovery. Its first run flagged expiries that were early by the true clock. It now allows those only once a final block is past the last valid slot |
| A restart counts as 1 ms of absence (f62859c, then f7acb18) | Right: a quorum that was restarted was not connected. But one who restarted just as the quorum returned no longer had to recover | It has to, and a doctored record shows the check failing |
| A drill's test of every kind of row allowed any note but one, where it had allowed none (34cc0bb) | Only the note on a strained host had to be let through | It allows only that |
| The fork scenarios were simulated at 1 transfer a second, for speed (12e4485) | A lighter load | They run at their own |
| `fork-double-vote` expects 300 contested slots, and no longer evidence by double vote | The test was wrong: if one side misses the first slot after the split, its next link surrounds, and that evidence is as good. But no drill then asked for evidence by double vote | `adversary-twins` does. The same run had also fallen short of 300 blocks, which was left as it was |

## As strict, and kept

| Change | Why |
|---|---|
| A Byzantine node's receipt from another branch is no violation once a third has signed conflicting votes (d5f1b54) | The test was wrong. That block is final, and promise 1 allows it. The receipt must still verify, and an honest node is excused nothing |
| A link has the delay and jitter of its slower end (818713c) | The test was wrong: it made links of over 2 s, and judged them as under |
| Endless refusal is a loss; clocks may differ only between hosts (3ee565f) | Both are stricter |
| Garbage rows need not hold numbers (171689d) | It changes how a file is read. What is sent, and the answer required, are the same |
| The note on a strained host (34cc0bb) | It excuses nothing: violations and the exit code are as before |
| A snapshot is looked for from a wiped validator's next start (f020b51) | The test was wrong: it took the dying process's last report for the new one's first |
| Schemathesis counts a 413 as a refusal (e7e2a49) | It is one. The new list also drops the default's 5xx and six more codes, and valid data may still not get a 413. The stream's bad lines, which it cannot judge, have a test of their own |
| The independent check's client asks the archive after `history_unavailable` (bac0e39) | The test was wrong by the API's page. The exchanges' guide and the error's own text said "another node", and are corrected |
| The recovery table settles anywhere in a pair of slots (07421ba) | It covers more |
| The saboteur no longer shows the certificates of small blocks (07421ba) | Measured both ways at 120 validators, over five slots: 67 before and 71 after, of 300 runs on all slow rows; 138 and 138, of 400 on `fixed`. The slowest run was worse before, 53.3 s against 47.1 s |
| `lossy-catch-up` gained a kill and an expectation | Stricter |

`explore` has always counted, and not failed, late runs with Byzantine validators: 54 of 9,204 in seeds 0 to 19,999, where nothing else
failed. The tests of fixed scenarios used to inherit that allowance, and no longer do.

One gap in the checker turned up on the way. An honest node could refuse a good transfer as invalid, and only the wait showed it. That is now a violation.

## The corrections, read by someone else

The corrections above change tests too. These verdicts come from reading 883adfa, 7b6f581 and 1c5fdb0, and not from running them.

| Change | At least as strict? |
|---|---|
| `rejoin` at 1 s, and `rejoin-slowly` | Yes. The first is byte for byte the draft from before the change to 4 s. The second is the 4 s one, renamed |
| `explore` no longer excuses a bridged partition | Yes. The excuse is gone, and nothing took its place |
| Seeds 63273 and 65079 must pass | Yes |
| Seeds 30395 and 37797 moved to the list that may be late | **No.** The tests had let them be late only while a partition was bridged, and now let them be late anywhere, if the chain goes on. `explore` does fail on them. So the tests passed with four known breaches of promise 5, which only a fix to the system could mend. 0ef4ff1 did |
| The test of wrong clocks | It only adds to what it found, but is **not quite** as strict as `explore` before f62859c. It deletes each due `expired` answer before checking, so it would also miss one given for a transfer that was paid. It should delete only those of transfers with no receipt |
| One who restarts as the quorum returns must recover | Yes. Only spans of 1 ms are left out, which can add validators that must recover and never removes one |
| The drill's notes; the fork scenarios' load; `fork_by` in `adversary-twins`; no late recovery in fixed scenarios | Yes. The notes still allow the one on a strained host, as said above |
| A good transfer refused as invalid (7b6f581) | Yes. It adds a violation, and a doctored record shows it |
| The last valid slot and percentiles in one place (1c5fdb0) | The same formulas |

## `full-power-loss` at a lower pace

It failed at the default pace of 200 Mbit/s, with 20 validators on each host's link. 56294c6 added `--pace` to drills, and it passed at 40.

| Pace | Seed | Gaps of over five slots | Expired | Missed slots | Finality before the fault, p50 | Restart to first vote, p50 / max |
|---|---|---|---|---|---|---|
| 200 | 726360874 | 20.1 s, 26.7 s | 6,518 | 16 of 50 | 0.44 s | 32 / 60 s |
| 40 | 2297043460 | none | 0 | 0 of 50 | 0.71 s | 76 / 84 s |

**The setting is fair.** The commit touches no scenario, limit or check, and leaves the default alone. The operators' guide already
asked for an uplink that takes bursts of 200 Mbit/s, or else a lower pace.

**The second run does not replace the first.** It tests another configuration, and the failure at the default stands: validators do not slow down
by themselves when a link drops their packets. Nor was the pace the only change. The seed, which follows from the start time unless it is
given, was another, and so were the chain's id and its stewards. One run of each does not show that the pace was the cause. And at 40, most
of the 399 voted again only after the load had ended, 60 s after their restart. The scenario sets no limit on that.

Afterwards, as the second reader asked, the test of wrong clocks was made to keep an `expired` answer for a transfer that was paid.

## Since fb2a366

Read by someone who made none of these changes. Figures are from `53426fc`.

| Change | Was the old test wrong? | At least as strict? |
|---|---|---|
| Wrong clocks: an `expired` answer is kept if the transfer was paid (9789ef5, before fb2a366, and unread until now) | Too lenient, as said above | Yes: it deletes fewer answers. It matches by row, so it still deletes one whose transfer was paid only under a repeated row. One payment in 30 has such a row |
| Wrong clocks: an expiry is excused by that node's own report (a52e7fd) | Yes. The old test was run again. It fails seed 126 alone, which has a fork, and it looked only at the longer branch | Yes. Without a fork it is stricter, since another node's report no longer excuses. With one, a node answers for its own branch |
| The surround vote's mark moved from `adversary-double-vote` to `adversary-surround-vote` (a52e7fd) | Yes. At fb2a366 the mark showed in 9 of seeds 1 to 20. It now shows in none of them, which is more than luck, and why was not traced | Yes. The old scenario is unchanged, must still be withstood, and must now record a double vote. The new one shows that lone surround votes are still caught |
| The list of seeds that may be late is gone (0ef4ff1) | It excused real breaches | Stricter. All four must now keep every promise |
| The saboteur sends its block again when the leader's is overdue (0ef4ff1) | No, it attacks a new rule | Yes. The first copy goes as before |
| `stand_in_voter` expects 17 recipients, not 16 (0ef4ff1) | No, L4 changed | Yes. It is still exact |
| `Progress` names the overdue moment, and checks `NeverPassedOver` (0ef4ff1) | No | Stricter. The moments are the same, and the new invariant is shown failing at 2.1 s |
| `flood` also asks for bodies; `blast` also asks from a recent height | No. A request from height 0 now brings few bodies or none, so both would have become cheap to answer | Yes, nothing was removed. But `blast` guesses the height from the slot, and misses once several slots have failed. It never sends `Request::Bodies`, and neither of them sends `Request::Shards` |
| The simulator's desk files a waiter when the replica has answered | Yes. The API does it so, and the old desk would have given a receipt for a held submission too early | Yes. Answers come no sooner, and a crash hangs up on the held ones too |
| A segment's check costs 0.6 ms, 1 ms a certificate and something for bodies, not 1.6 ms a certificate | No, the code got faster | **Easier, and about fair.** In batches of 32 with 800 of 1,200 signers, a certificate took 1.04 to 1.08 ms, and singly 1.49. The model's ratio is 0.64, and the measured one 0.71 |
| A preview is executed once for all (bc984a8) | No, it was slow | Nearly. Above 32 validators, one node's wrong draft would be hidden, as it already was for whole blocks. Each is still charged the time |
| Links: broadcasts are spread, and hosts may share a link | No, the transport changed | Yes. Other messages take as long as before, and the older tests of links keep their limits |
| The forks' histories may also be 750 to 800 blocks long | It had stopped outgrowing one answer, which now holds 512 headers | Yes. The old lengths are 15 draws in 16 |
| The API's staged core refuses while it is behind | No, that refusal moved from the API into the replica | **Not by itself:** `a_node_that_is_catching_up_gives_proofs_but_nothing_stale` now tests the stand-in's refusal of a transfer. The independent check's `verdicts_are_current` and `held_for_a_slot` test the real one |
| The fuzzer verifies a segment's certificates together, and asks for bodies | No, it follows the code | Yes |
| The planted bug on a client's origin moved to `admitting.rs` | No, the line moved | Yes. Every planted bug still matches its file exactly once. They were not run again for this reading |
| `pieces_that_are_false_or_never_come_are_fetched_elsewhere` was changed before it landed: twice the liars and seven chunks for three, but slots of 1 s for 0.5 s on `world`, and a liar caught in one of three seeds, not each of two | In part. The draft was run again at `b221f3e`, on 16 seeds. No promise broke in any, and a liar was caught in 7, which did not include its own two. Whether a liar is asked is chance | For the promises, yes: every seed must keep them. **For the catch, no:** two of its three seeds may catch no liar. A scenario in which a liar must be asked would be better |
| `a_node_that_returns_among_liars_catches_them_and_then_catches_up` is added beside it (fd8a64d) | It answers the row above | Yes, the two together. The node can reach only liars for 20 s, and each of four seeds must distrust a peer, keep every promise and end with it voting. The older test is unchanged. The new one does not require a snapshot, so catching a false chunk is still left to chance. It was read, not run, for this verdict |
| Seed 70382 joins those that once failed, and L1 passes over fewer leaders (fd8a64d) | No, the rule was wrong, and the rule was changed | Stricter. No seed, limit or workload was changed or removed, and the status was fixed with its check left as it was |

## `explore` draws `mutate` for even seeds

`seeds_that_once_failed_keep_every_promise`, `random_scenarios_keep_every_promise_and_reach_the_rare_branches` and
`any_number_of_wrong_clocks_costs_only_time` now call `draw_scripted`, which is the old `draw`, so that each of their seeds
still gives the scenario that it did. No expectation changed.

## When the checker learnt `inclusion`

| Change | Why |
|---|---|
| `any_number_of_wrong_clocks_costs_only_time` lets `inclusion` pass, but only in a run that also breaks `recovery` | It always waived liveness: with most clocks an hour ahead the chain stalls, and then nobody is paid. Every check that it made before, it still makes |

## Fees in the genesis

| Change | Was the old test wrong? | At least as strict? |
|---|---|---|
| The checker expects a block to burn its receipts' fees, not 1 for each transfer | No, the rule changed | The same for transfers with receipts. One with no receipt may have burned the least fee or both fees |
| Transfers to new wallets add the opening fee in the vectors, the fuzzer's sample, the API's `live` test, the SDK's tests and the independent check. The founders' test pays 489 and fees of 11, not 499 and 1 | No, the rule changed | Yes. The ledger's older tests run with an opening fee of 0, and the forks' histories with no fees, as they did |
| The genesis version that must be refused is 1, not 2 | No, the format changed | Yes |

## When the simulator took the API's rule

| Change | Why |
|---|---|
| `not_lost` no longer counts a block as having room if its body is 433 to 512 bytes and it was final over half a slot late | That is a small block of L2 with no room for one more. `inclusion` gives no such excuse, and a new test pins both bounds |
| The simulator passes on what the pool says of a dropped transfer, and no longer looks it up again | The API does so. The second look could have hidden a wrong answer |
| The API's stage publishes each output with its status | The core does so now. No expectation changed |

## Changed with the mending of catching up

| Change | Why |
|---|---|
| `archive.rs` expected an archive to take a snapshot after asking a silent upstream at least 16 times. `an_archive_gives_up_history_only_when_every_upstream_has_denied_it` replaces it | The test was wrong: giving up on a silent upstream is finding 14. The new one still wants 16 tries, forbids the snapshot meanwhile, and requires it once that upstream denies too |
| `explore` shrinks the limits of most seeds, and lets such a run be late if it recovers and passes with the real limits | Five slots are promised for the real limits. Tests that call `draw` run the scenarios that they always did |
| With shrunk limits and pruning, a transfer that is in the chain, and whose client was last refused for a passing reason, is not lost once its block is pruned | Seed 5126 failed. Every node kept one body, so the receipt was gone a slot after the payment, and `history_unavailable` is the documented answer. Runs with the real limits are judged as before |

## Promise 4, after the first audits

| Change | Why |
|---|---|
| The checker leaves a validator out of the honest quorum from when it gives up a record that was put back, until its next vote | It must wait, as with no record. Giving up a record that was never put back is a new violation |
| In `an_old_disk_that_is_slow_to_catch_up...` no certificate names the validator | Certificates did name it, and the test required it to resume: that was finding 5. The assertion is the same, and the other case has its own test |
| The signer's tests first show it a certificate | It signs nothing far ahead of a quorum. What they assert is the same |
| `Restarts` lets the signer be asked for any slot, and no longer assumes a sane clock | Stricter |

## When the outbox became generic

| Change | Why |
|---|---|
| The outbox's tests queue lengths in place of bytes, and name each message's purpose | The interface changed. Their limits did not. A new test holds those lengths to the real frames' |
| That a message which is too long is refused is now asserted in `sending.rs` | That is where it is refused |

The test of `capture` required the checker to report `inclusion`, while finding 3 was open. It now requires that no promise is broken.

## Since 3d11e99, read by someone else

This covers the sections above from "`explore` draws `mutate`" on, and the rest of the difference up to c2796c2 in the tests, the
checker, `explore`, the scenarios and the specification's checks. No existing scenario or drill was changed.

### Weaker than they needed to be, and replaced

| Change | Was the old test wrong? | What was weak, and what holds now |
|---|---|---|
| `not_lost` excuses a final transfer whose block may be pruned (1d029e3) | Yes, with shrunk limits: a receipt that no node has cannot be owed | It excused any passing refusal, even `busy`, if the block was old by the end of the run. So it also excused a node that held the transfer, executed its block and never told the client. Now the refusal must be `history_unavailable`, from a node that had skipped the block or was far enough past it to prune it. A node that held the transfer must have skipped it, and said so within a slot. `planted/pruning.rs` fails on the looser rule |
| Giving up a good signing record is a violation (6d1884b) | It is new | It was filed under `recovery`, which `explore` forgives in runs with Byzantine validators or shrunk limits, and the test of wrong clocks always. So a liar who made an honest validator give up its record could pass. It is now under `storage`, which nothing forgives |
| The test of wrong clocks waives `inclusion` in any run that is late | The check is new, and did need a waiver | Only seeds 38 and 86 need it. Their clocks were an hour ahead, and the chain does not resume in the 64 s after they are set right. It is now waived only for that skew, and only if the chain never resumes |
| `archive.rs` is replaced | Yes, it required finding 14 | Stricter in what matters, but it wanted its 16 tries in ten minutes where the old one allowed five. It now wants 32 |

### As strict, and kept

| Change | Why |
|---|---|
| A shrunk run may be late if it recovers, and passes with the real limits | Five slots were never promised for shrunk limits. Only `recovery` is forgiven, so `inclusion` still bounds the delay. It applied to 1 of seeds 0 to 2,999. **But only a quarter of `explore`'s seeds now have the real limits,** so a count of seeds says less of promise 5 than it did |
| A late block of 433 to 512 bytes had no room | The old test was wrong: L2 allows such a block no more. The rule is a little wide, since a block that is late for another reason may have that size by chance. That costs one chance of five, and `inclusion` has no such excuse |
| The default opening fee is 10, not 100 | No test changed: the drill that failed is as it was. But the node was right in that run, since a wallet with 100 cannot pay 50 and fees of 101. So a default was fitted to a workload, and filling validators' memory costs a ninth of what it did. Founders must choose their own fee |
| Fees in the tests, the vectors and the independent check; the genesis version | The rules changed. Sums are still exact. Only a transfer with neither receipt nor stored bytes may have burned either fee |
| `draw_scripted` for the seeds that once failed | Each keeps its scenario: the list of behaviours to draw from is as it was, and none of the 40 is a seed that gets a creeping clock |
| A validator is out of the quorum after giving up a record that was put back | It is as with a wiped disk, and only for a disk that the scenario did put back |
| The old disk that no certificate names; the signer's tests and the fuzzer's (89ded1f) first show a certificate | S8 needs it, and the assertions are the same. The case that was moved out has its own test |
| `Restarts`, and two of its broken variants going from 3 slots to 4 | It assumes less. Both variants must still fail. They were read, and not run |
| The simulator's rule for a dropped transfer; the API's stage; the outbox's tests; `capture` | Stricter or the same. The one assertion that left the outbox's tests is in `sending.rs` |
| Not listed before: slow jobs count toward a validator's delay, and `snapshot_taken` follows the scenario's interval | Neither differs unless a scenario uses the new fault or shrinks that limit |
| Not listed before: of equal refusals the latest counts, not the first | Stricter, since more blocks come before it |

### `inclusion` counted validators that may not sign

**Not yet read by anyone but its author,** and nor are the four replacements above.

Seeds 207061 and 215655 broke `inclusion`. In each, three clocks of seven are about 3.5 s off, and the quorum needs some of them.
A validator [signs only](../docs/protocol/starting.md#starting) while a majority of clocks are within 3 s of its own, and promise 5 assumes
clocks that agree. The checker counted a validator as connected up to 4 s. That did no harm while only `recovery` used the notion,
since it judges no skew of 1 s or more. The cause shows as a step at 3 s:

| Skew | 2.0 s | 2.9 s | 3.1 s | 3.9 s |
|---|---|---|---|---|
| 207061, longest wait | 175 s | 174 s | 255 s, a violation | 281 s, a violation |
| 215655, longest wait | 114 s | 125 s | 523 s, a violation | 523 s, a violation |

So the test was wrong. The one function that gives both checks their quorums now has the documented rule, and a planted record
pins it at 3,000 and 3,001 ms. No quorum that `recovery` judges can change, since its clocks are within 2 s of each other.

## When the scenarios were grouped

`every_scenario_in_the_repository_can_be_run` now goes one folder deeper, and fails if a group is empty. It reads the same 69 scenarios. The other
tests changed only in their paths. Nobody else has read these changes yet.

## The test of a fair share of history

It is new, but two drafts of it failed on the mended outbox and were replaced, for the reasons in [42](42-fetching-among-colluders.md).
The one that stays has the audit's own workload, and fails on the old outbox. Nobody else has read this change yet.

## Longer creeps

Not yet read by anyone but its author.

| Change | Why |
|---|---|
| `explore`'s seeds that leave 24 or 31 when divided by 32 draw creeps of 17 to 128 steps in place of 2 to 16, some with a jump or a partition, and expect the clock's owner to vote at the end | Stricter. Those that leave 8 or 15 draw as before |

## When the simulator's code left the replica

`Blocks::check`, which the simulator runs after every step, looks at 36 blocks of a larger tree, and no longer at all of them. That is
less strict for one step, and was done for speed. The tests of catching up have their own copy of the jobs' costs, with the same
figures. The four tests of `ahead.rs` are back, as tests of `execution` and `previews`. Nobody else has read these changes yet.

## When `explore` was made to reach further

No assertion changed, and nobody else has read these changes yet. No test was failing.

| Change | Effect on the tests |
|---|---|
| `mutate` has new habits, and its scenarios have other odds | The tests that draw them run other scenarios from the same seeds |
| `Limits` has `backlog_bytes` | The shrunk scenarios take one more draw, so theirs differ too |
| A slow disk saves snapshots slowly | Runs with `slow_disk` lose more snapshots |
| The checks of S8, of who announces certificates, and of retained messages apply to every simulation | Stricter |

## When a stall came to need a quorum's word

`it_goes_on_from_its_record_when_a_live_chain_misses_a_second_slot` let the validator resume on its own clock and silence, which is the
flaw that the third round of audits used. Two peers now answer in it, at the start of the second slot. Its moment of resuming is unchanged.

## A third reading, up to 0ece8f1

By someone who made none of these changes. It covers all that the sections above call unread. The changes were read, and not run, unless a row says so.

| Change | Verdict |
|---|---|
| `not_lost` wants a true `history_unavailable` (37c979b) | Stricter, and kept. **A gap remains:** the record does not tell a snapshot from an executed block, so `skipped_at` takes any block at a snapshot's height for a skipped one. A node that executes such a block and then denies its waiting client is excused, with shrunk limits only |
| Giving up a good record is filed under `storage` | Stricter: nothing forgives it now |
| Wrong clocks waive `inclusion` only at an hour ahead, if the chain never resumes | Stricter. The waiver does not check its own reason, that a quorum's clocks were fast. With four or five validators and two slow clocks they are not, and a stall there would pass, as it did before |
| `archive.rs` wants 32 tries | The old rate, in twice the time. As strict |
| `clock_agrees` in `check/quorums.rs` | The test was wrong, and the rule is the documented one. It counts the clocks of validators that are down or cut off as agreeing, which errs on the strict side. The members of a timely quorum are a majority within 2 s of each other, so `recovery` is untouched |
| `every_scenario_in_the_repository_can_be_run` | As strict. A scenario left outside a group now fails it |
| `Adversary::check` returns `Ok` (168f70d) | Right. It stopped attackers and so weakened attacks. Honest nodes are checked as before |
| `starve` compares with `stall`, before it landed | The draft was wrong: no rule keeps a leader from wasting its slots, and colluders may lead over a third of 25. But the yardstick is the same code, so a fault that costs slots under both attacks passes, and `recovery` is waived. It still requires `inclusion`, the junk and two fetches |
| `capture` requires no violation and no missed slot (e4e29a0) | Stricter in what it requires, but **it no longer showed that the attack was mounted**, and idle colluders would have passed. It now also requires two blocks that they filled. Run once, and passed. That addition is in the fourth reading |
| The simulator's draws were put back in their old order after seeds 63273 and 70382 failed ([38](38-answers-and-their-cost.md#what-failed)) | Allowed, since it gives those seeds back the runs that they had, and changes no limit. **But it is no fix, and the two seeds pass by luck:** that entry measured their scenarios late in 2% and 0.7% of network seeds. They guard against the faults for which they were pinned, and say nothing for promise 5 in those scenarios |
| Not listed before: a tree of over 36 blocks is checked by a sample of 36 (f1c3a0e) | Weaker, for speed. A break in the middle of a large tree is missed if it heals within a few steps. Trees are that large only in stalls, floods of junk and catching up. Kept |
| Not listed before: the tests of previews moved to `execution/tests.rs` and `dissemination/previews.rs`; a follower's job costs moved into its test | All four tests are there. Finding 1's now tries two bodies, and judges the block's verdict. The costs are the same |
| The fair share of history, and its two drafts | The drafts were wrong: a 400th of the lane cannot carry 500 kB a second. The test has the audit's workload and is exact at every moment. It promises a share, and not a prompt answer |
| Longer creeps; `give_up_record` takes the vote | Stricter. Half of the short creeps became long ones, and the rest draw as before |
| `explore` reaches further (510789c) | No assertion changed. Not listed there: a validator with muted messages is no part of a quorum. That is right, and touches only scenarios with the new fault |
| The joining test in which two peers now answer (132c468) | The test was wrong: it resumed on silence. The moment is still pinned to the millisecond, and two new tests forbid the old way |

### The independent check

The verdicts on these are in [the fourth reading](#a-fourth-reading-up-to-819ff04). `backups` gave old disks to validators that the quorum needed, and required finality within five slots.
On f1c3a0e, unchanged, it [failed](14-independent-check.md#after-the-audits): they saw their forgotten votes in certificates, gave up their records, and waited.
The test was wrong, since going on from such a record is finding 5. Now the first of them must say why it waits and sign nothing for five slots.
Then each gets the history that was exported after its last vote, as the operators' guide says, and the same five slots apply from there.
The later faults, the load and the limits are unchanged. What is no longer required, recovery with no operator, is now a stated limit of promise 5.

| Also changed, after a failed run | Why the test was wrong |
|---|---|
| `returns` and `snapshots` pay the opening fee when they fund new wallets | They had not since fees came in, so they could not get past their first step. No check changed |
| `fork` and `halt` pause the three keys while their disks are copied and the network is cut | A copy could be shown its original's next vote, and then rightly gave up its record, so no fork came about. No check changed |
| `status_is_never_older` passes over a request that was open across a restart | It took the old process's answer for the new one's, whose store had been wiped. `remembers_what_it_reported` is unchanged |

## The head that `ghost` claims

`ghost` needs to be passed over during the roll call. Since [47](47-old-news.md) that takes a head one slot older, and its test failed with
"ghost blocks were judged only 0 times". The behaviour now claims that head. The test, its seeds and its expectations are unchanged.

## Two planted bugs after S8

`cargo xtask planted` failed twice once S8 was in. "A quorum one short" was still caught, but by S8's rule for timeouts, which comes first in every
trace of a chain whose validators are all stewards. That case is kept, and names that rule. "Signing by its own clock" had never been run, and
could not show on such a chain, where each validator adds up the timeouts itself. Both now use `wide.json`, with 24 validators and a stall,
and 8 of 24 traces break the rule that each names. Without a bug all 24 pass.

## A fourth reading, up to 819ff04

By someone who made none of these changes. They were read, and nothing was run.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `backups`, one old disk | Yes. It required going on from a record that is shown to be old, which is finding 5 | Stricter on safety: the validator must sign nothing and say why. Recovery has the same five slots, from the import. **Recovery with no operator is no longer required,** and the threat model says so |
| `backups`, four old disks | Yes, for the same reason | **Not quite.** Nothing is required of the four in the 20 s before the import, beyond the checks that always apply. If they went on from their old records, and their votes happened not to conflict, it would pass. They should get the `forgetful` mark that the single one gets |
| `returns` and `snapshots` pay the opening fee | Yes. They could not get past funding | Yes. No check changed |
| `fork` and `halt` pause the three keys until the network is cut | Yes. They could end with no fork | Yes. A run with no fork still fails |
| `status_is_never_older` passes over a request that was open across a start | Yes. The record cannot tell which process answered | Yes, for every answer whose process is known |
| Not listed before: a story that breaks, or a forgery with nothing to change, is reported and no longer ends the run; `Stage` has its own file; bodies sent as text are parsed | No | Yes. Both still count as failures, and the deadlines are the same |
| `ghost` claims a head one slot older | Yes. Its old head is no longer passed over in time, and the test rightly said that nothing was judged | The assertions are the same, and by the rule the new head is passed over at about the same moment. **But no run shows that it still catches finding 1.** The "before" in [the results](runs/audits.md) is of the old behaviour, and nodes from before 47 would pass over the new head at once. It should be run with that fix taken out, as `xtask/refind.toml` does |
| `capture` must fill two blocks (9134401) | Yes. Idle colluders passed | Stricter |
| Not listed before: `capture` has a lag, and shows its certificate to each steward just before that one decides (5c1a284) | It had one timing, and missed the later attack | Yes. The old test has a lag of one, with the same holders, filler, seeds and assertions. The later stewards get less warning than before |
| The joining test in which two peers answer | Yes. It resumed on silence | Yes, as the third reading found. It still waits at 1,199 ms and signs at 1,200 |
| "A quorum one short" uses `wide.json` | Yes. S8 came first, and hid S1 | Stricter. S1 must still be named, and the old scenario stays, with S8 |
| "Signing by its own clock" uses `wide.json` | Yes. It could not show | Yes: the same bug and rule. Only the scenarios in `spec/replay/scenarios` are replayed with no bug, so that `wide.json` passes then rests on one run by hand |

Every other change to tests since 0ece8f1 only adds a test, a transcript or a fixture.

## A fifth reading, of all that changed since 4ad34a8

Someone who made none of the changes below read their differences, and wrote the verdict that opens each section. Of the tests, only those
with a figure here were run. The black box, the SDK, the spec and the planted bugs were read and not run.

**Weaker, and still so.**

| Test | Why it is weaker |
|---|---|
| `on_the_slowest_promised_links_each_block_is_final_within_three_slots` | **The old test was not wrong, and the system fails it.** `block_finality_ms` runs from when a block was due. At 1.9 s a hop it is 13.1 s at the median and 16.0 s at most, against 12 s. From the proposal it is 11.5 s at most. A leader chooses when to propose, so that measure leaves its wait out. The limit on a transfer's wait is unchanged, and holds: 19.0 s of 24 |
| `validators_that_share_a_link_do_not_overflow_it` | The same. From the due time it takes up to 1,884 ms, against 1,000. From the proposal, 985 ms |
| Not listed before: `missed_slots`, which `capture`, `starve` and two tests of links bound | A block that is dated back fills a slot in which nothing was final. The drill with a partition of three slots and a power cut now reports one missed slot |
| The two tests of junk | The attack is smaller: 84 to 96 MB for over 100, and 5 blocks waiting for 17. The old floors fail, because only a leader's junk is taken. Five blocks cannot fill `backlog_bytes`, so nothing shows that the second still catches finding 13 |
| `colluders_cannot_keep_the_lead_by_showing_each_block_a_round_later` | Any certificate of an earlier round now passes for the attack. `tests/rounds.rs` has a real check of that |
| `amid_a_third_that_asks_for_history_without_end…`, deleted | The lane and the rations now have a test each. None has a third attack both for two minutes |
| `a_node_is_fresh_only_once_it_is_oriented_and_level` | Eight rounds are the old two slots at four blocks a slot. At one block a slot they are eight |
| Clients in drills and simulations | They leave a disturbed node after 1.75 s, for 6 s, so a second node hides more of what the first holds up. Waits under faults cannot be compared with older ones |
| A full block, to the checker | 750 kB now excuses a leader that had room for 2 MB, where it took 1.5 MB |
| The spec's `Progress` | No model checks the five slots, and its bad past is one round for three slots |
| Not listed before: the spec's `Restarts` | Of four validators with one Byzantine, an old disk used to be safe, given that somebody shows the forgotten vote. Now that is a counterexample, which [the protocol](../docs/protocol/safety.md) admits |
| Planted: "leaving the nonce unspent" | The bug was enlarged until `applied_once` named it. Why the first one went unnamed is not known |
| Not listed before: `blocks_shrink_to_what_can_be_checked_and_grow_back`, deleted | Leaders no longer size blocks by their speed. No test runs `slow-processors`, the scenario of that case |
| Not listed before: `xtask/refind.toml` | Findings 3, 11 and 12 left with their mechanisms. Findings 2, 4, 6 to 8, 10 and 13 have new edits, and no run is recorded that finds them. That of 7 named a field that is gone, which is mended |

These were added by [a later reading](#the-rest-since-aa2c5ed), of changes since aa2c5ed.

| Test | Why it is weaker |
|---|---|
| The spec's `Timed` | **The old check was not wrong, and the system fails it.** Any restart had five slots. One plan of a quick reboot now has six ([B79](B79-a-quick-reboot-on-slow-links.md), and [below](#the-entry-vote-models)). Reboots have every plan that restarts have, but those with one collector |
| The spec's `Restarts` and `Holding` | An old disk beside one liar of six used to pass, in `Restarts` but for one case. It is now a counterexample, since a resumer hears a bare quorum: the two are exactly a third. Sizes that are multiples of 3 pass again below a third: 6 in both, and 9 with a liar in `Restarts` |
| The spec's `Progress` | Without L5, or L3's wait, it shows a barred validator and not a stall. A lost block with either leader needs `--large`. That every run comes to rest is checked again, by a rank that each step must raise |
| `blackbox/old_disk.py`, and the story `clocks` | Forced. The first can no longer make a lone lock, and in the second a jump ahead that is distrusted no longer reaches the rules. `old_disk` and the simulator's `unseen_skew` do those |

**Weaker, and put right.** Each was run once, and passed.

| Test | Why it was weaker | Now |
|---|---|---|
| `a_bridge_that_waited_for_a_cut_off_leader_votes_for_the_next` | It judged rounds only up to the last final one, so a chain that stopped passed | A block must be final in the last two slots |
| Not listed before: `validators_that_are_catching_up_hold_no_transfer_up` | With a block a second, a refusal's slot fitted into its 6 s, and a second node covered for it | Under 4 s, with the old wait for a second node. It takes 2.0 s |
| The two tests of junk | Their floors were under half of what is sent | 80 MB, and 5 blocks |

**Also not listed before, and no weaker.** `tessel-lab explore` puts `snare` with random tactics in place of `stall`, `hide_certificates` and
`sabotage`, which the tests still draw. The black box lets a node say `outbid` of any transfer, as it may say `busy`. `far-behind` keeps its
faults, seed and 20 s, so its test's 300 blocks are now 1,200. Every other test whose name is gone was renamed, or is covered by a row below.

## Fetching from many peers

Their subjects are gone, and the new tests are as strict, but for the one above. The simulator's cheaper reads are a guess in the system's favour.
`snapshot_taken` was wrong: a leap only stood for the event, which is now read itself. Its test failed before that change, and passes with it.

| Change | Why |
|---|---|
| `a_flood_of_costly_urgent_messages_soon_waits_behind_everything` lets one message of the flood go first, and not four | Credit is now pooled, so among 1,200 a peer has under 1 ms of it |
| Deleted: the tests of resending, of the virtual clock, of the outbox's rations of reads and history, of decoding, of invitations, and of whole bodies in repairs | Those mechanisms are gone. New ones cover a crowded history lane, the rations in `serving.rs`, unfinished messages, parked messages and the credit of an address |
| The transport's tests send at most 5,640 bytes, and lose any one fragment in place of a tenth. The outbox's long parcels are made up, with no parity | No message is longer |
| `sync/tests.rs`: the tests of helpers and of timed waits give way to one of the fixed retry. A poll goes to three peers. Serving's order is by debt | Nothing times an answer |
| `tests/sync` and `tests/forks` strip, deny and spoil pieces in place of segments. The costly upstream sends 16 real headers in place of 398 with padding. `listed_blocks` is gone from one test, and `segment_bodies` from `no-snapshot` | An answer has 16 pieces, and those limits no longer exist |
| `a_lone_vote_is_compared_with_certificates…` runs the worker's check. `bounds.rs` and the ledger's chunk tests have the new sizes | The formats changed |
| `false_history`, `flood`, `far_future`, `bare`, `mutate` and the blast lie and ask in pieces. A large body that an attacker attaches to a proposal goes as shards | It could no longer be sent |
| The simulator's read of the store costs 15 µs a piece, and 10 ms for each MB that is cut into shards, in place of 2 ms | Answers are smaller. The figures are estimates |
| `explore` shrinks three limits fewer, so its seeds give other limits. The default limits in blocks are four times as large, and the window twice | Blocks come four times as often |
| `snapshot_taken` is also met by the event of taking one up, and not only by a leap of a whole interval. **That accepts shorter leaps than before** | `pieces_that_are_false_or_never_come…` failed on all three seeds. In the one that was traced, the validator took up the snapshot at height 256, so the leap was no measure of it |
| With the old timetable, `validators_that_hold_junk…` and `…asked_for_a_proposal_without_end…` failed their checks that the attack had taken place | Their attackers sent whole bodies in proposals. They were not mended, since the rounds replaced both |

## When snapshots came to keep final bodies

The old test was wrong, and the new one is stricter. The audit's drafts are not in the history, so they could not be compared. No test runs the two scenarios.

| Change | Why |
|---|---|
| `a_skip_leaves_a_gap_and_keeps_what_came_before` requires the body of height 2, which it had required to be gone | The test was wrong: that block is final and was stored, so it pinned the loss |
| `lost-bodies` and `lost-bodies-drill` expect their honest validators to vote at the end, where the audit's drafts expected them to take a snapshot | A node that holds every body now takes none. Their faults, load and seed are the audit's, and on the old store both break `blocks_kept` |

## The API's quotas

The old tests were wrong, and the new ones are as strict. Both old tests required that a newcomer be refused by a full node, which is the fault that
[entry 60](60-whoever-holds-most.md) mends.

| Test | Was | Is |
|---|---|---|
| `large_bodies_share_a_budget`, in `node/tests/api/limits.rs` | A batch's headers alone took the whole budget, and the next batch was `busy` until the hog left | In `crowding.rs`. The hog sends its bytes. Its own address is then `busy`, another is served, the hog is told why it was closed, and the memory comes back. A second test requires that headers take nothing |
| `a_client_cannot_take_more_than_its_share`, in `node/src/api/callers.rs` | A third connection from one /64 was refused, and so was anyone's at a full node | The same limits. The third is refused at its first request. At a full node the count stays at the limit, and the oldest connection of the largest client is the one evicted |

## The pool by fee and age

As strict, and the first is stricter. Every older scenario does keep its traffic, so none of them tries the new default.

| Change | Why |
|---|---|
| `stuck_transfers_leave_room_and_go_when_it_is_needed` is rewritten | It required that one wallet's parked transfers shut out another's, and go only after some blocks. Now they give way at once, and it checks which go, in what order, and that each is told |
| `one_of_two_rivals_is_paid_and_the_other_is_told` expects `Outbid` for the fifth rival, not `Busy` | The refusal now names the fee that would do |
| The planted bug "paying ten wallets only in every 25th slot" quotes another line | The old line is gone. The bug is the same |
| Every older scenario and test with a `load` says `"traffic": "scattered"` | The default changed. This keeps their rows as they were |
| `mutate` claims the greatest age for the first transfer of each batch that it invents | The message has a new field. It draws no new random numbers |

## The crates' own tests, when rounds replaced the timetable

As strict where the subject remains, but for freshness. `a_higher_certificate_outdates_the_word_of_a_stall` was right for the old rule, and nothing
replaces it: a validator may now resume from its record on a chain that has moved again. What guards that is the model `Restarts`, since
`tests/restarts` puts an old disk back only where nobody is stalled.
Tests that are not listed changed only in names and types.

| Test | Change | Why |
|---|---|---|
| `nothing_larger_than_the_largest_chain_needs_decodes` | No case with too many parts | A header has one body |
| `a_tree_that_grew_is_the_tree_of_all_its_leaves` | Deleted | `Tree::append` is gone. It served only to hash parts early |
| The pinned vectors | Made anew, with a skip statement, the calendar, and a descendant at its parent's beat. "It can still be paid" now misses by one beat | The formats have new versions |
| `blocks_follow_the_plain_rules` | One body of up to 2,700 bytes, for three parts of up to 900 | A body has one part |
| `an_altered_part_is_refused_and_changes_nothing` | Is `an_altered_body_is_refused` | `apply` consumes its draft, so none is left that could have changed |
| `a_proposer_gets_one_block_relayed` | One body, where it allowed several parts | Stricter |
| `nothing_is_signed_more_than_two_slots_ahead_of_a_quorum` | Is `nothing_is_signed_in_a_round_until_a_certificate_ends_the_one_before` | S8 allows no lead now. A skip certificate's own checks are in the protocol's tests |
| `raising_the_marks_at_a_start_does_not_hide_that_a_record_is_behind`, `a_record_that_is_moved_still_denies_what_its_last_start_passed_over` | Are `a_record_denies_every_vote_above_its_marks_after_a_restart_or_a_move` | A start that goes on from its record writes nothing, so `skip_to` is gone. The two tests of a record that was given up lost that call too |
| `a_header_is_valid_with_its_own_parent_slot_and_parts_and_no_others` | Tries another beat and three other bodies, and no other split into parts | A body has one part |
| `what_spreads_a_block_is_bounded`, and the lists of parts in the other tests of bounds | Deleted | No message has a list of parts, or of shown blocks |
| `a_block_goes_on_from_its_previewed_parts`, `a_job_that_outlives_its_preview_is_not_taken_for_another_body`, `a_preview_that_replaces_another_starts_again_from_the_parent`, `a_header_gets_the_parts_that_came_for_its_preview` | Deleted | Previews and early execution are gone. A result still validates only the header that names its inputs |
| `an_invalid_part_is_executed_once`, `parts_are_gathered_for_one_preview_of_the_best_steward_that_is_present` | Are `an_invalid_block_is_executed_once` and `only_the_body_that_the_first_header_names_is_gathered_even_if_its_shards_came_first` | The same, for a header |
| `full_blocks_that_nothing_vouches_for_are_executed_one_at_a_time_and_the_newest_first` | Is two tests: one at a time, and only the present round's | An older round's block can get no vote |
| `a_better_steward_has_a_worse_ones_block_passed_over_unless_it_is_valid_or_certified`, and passing over in `only_a_block_that_is_not_justified_is_given_up` | Deleted | A round has one leader |
| `nothing_is_taken_or_relayed_for_a_slot_that_is_not_current_or_from_a_stand_in_too_early` | Tries both edges of the near rounds, and a proposer that does not lead | No clock and no stand-in is involved |
| `a_stewards_second_header_is_an_offence_and_is_not_held` | No case after a jump of the clock | A jump no longer makes dissemination forget anything |
| `a_whole_part_is_taken_once_from_its_proposer_and_once_from_a_peer_that_was_asked`, `each_peer_is_sent_a_slots_body_once`, `missing_parts_are_asked_for_after_each_silence_until_they_are_here` | No large body is taken or sent whole, and the first repair waits a hop longer | Large bodies are fetched in shards, which take a hop more than their header |
| `a_node_is_fresh_only_once_it_is_oriented_and_level_and_until_its_clock_jumps` | No jump, and 9 blocks behind for 3 | Freshness reads no clock, and allows a lag of 8 rounds |
| `an_informant_is_polled_once_and_never_in_place_of_a_peer_drawn_at_random` | Waits 2,001 ms for 2,000 | A block is now overdue after 2 s, where it was after 1.5 |
| The three tests of old and empty disks in `tests/forks` | The peer has a record, so it may resume, and only the other's events are read. In all of that file's meetings, blocks shown unasked are lost | An answer from a validator with no record no longer counts. Losing more is stricter |
| `validator/tests/survey.rs`, all but its first and last tests. In `joining.rs`: `one_reading_of_a_peers_fast_clock_shows_no_later_stall`, `no_wait_counts_from_a_slot_that_a_fast_clock_showed`, `after_a_jump_it_signs_nothing_until_a_majority_agrees_with_its_clock`, `eight_polls_that_disagree_call_for_a_survey_and_a_repeated_answer_counts_once` | Deleted. The rest of both files is in `starting.rs`, with L12's numbers | An answer holds no time, and there is no start slot. That liars and clocks cannot lower the bound is tested in `tests/restarts` |
| `a_higher_certificate_outdates_the_word_of_a_stall` | Deleted | By design that word now stays good, since it names its head and the validator signs nothing below its own |
| `validator/tests/any_clock.rs` | Is `tests/restarts`, on a whole replica, with crashes and old disks too | It compares with what earlier lives really signed. Its upper bound is the nine rounds in `starting.rs` |
| The 28 transcripts of the old rules | Deleted, with their harness. Each of L1 to L12 has new ones | They told of stewards, the roll call, witnesses and the timetable. What outlives those is in `l05_the_promise` (hidden and late certificates), `l03_lost_block`, `l03_slow_links`, `l07_repeating` and `l08_clock_set_back` |

## Three that had grown weaker, and the checker's excuses

Stricter. Two rows were changed after a failure. Both checks were new and wrong, and both are still stricter than having none, as before. "Never answered"
does not judge a row whose first node was down, even if honest nodes were then silent.

| Change | Why |
|---|---|
| `not_lost` excuses a block as skipped only if the record says that it came by a snapshot. The planted record of a skip gets that entry | Any block at a snapshot's height passed for skipped |
| `backups` gives the four old disks the `forgetful` mark, and requires the stall. Their wait is that of the single one: 20 s and up to 4 more, where it was 20 s | Nothing was required of them before the import. Run once, and passed |
| Finding 1 has a test of `validate` over every pair of named and executed inputs, and `cargo xtask refind` requires it to fail with the fix taken out | `ghost` was never shown to catch it after its head changed, and it needs previews |
| The simulator takes each node's evidence from its store at the end, and not from what it last gave out | Evidence that a restart had lost still counted |
| The new violations of [48](48-no-block-lost.md). Messages of `not_lost` end in "as of", not "of which it last spoke at" | Each could hide a loss |
| The simulated feed takes any refusal by a Byzantine node as a refusal. It was changed after 8 of seeds 7,300,000 to 7,303,999 failed | The check was wrong: in all eight a node with `false_receipts` could not prove a block that it had made up. An honest node that cannot serve its feed still fails the run |
| "Never answered" blames only a node that was up from when the row was sent. It was changed after seed 7,500,263 failed | The check was wrong: that row went to a node that was down, and then only to censors |
| One seed of `explore` in 16 has a private branch in place of its adversaries, and a quarter of the rest have exchanges ([49](49-exchanges-in-the-simulator.md)) | No test draws by that function, so every pinned seed keeps its scenario |

## Clients that ask every node first

The SDK's test was wrong, and its two successors are stricter. The clients' shorter wait is weaker, as above.

| Change | Why |
|---|---|
| The SDK's "a feed stops on a fork that another node proves": the evidence now appears after the first block, the test moves `Date.now` and not `slotNow`, and the hanging node's timeout is 3 s | It required that a feed yield two blocks while a listed node held the proof, which was the finding. The assertions are the same, and `forks.test.ts` requires that nothing is yielded when the proof is there from the start |
| Every drill and simulation: clients leave a disturbed node that says "pending" after 4.75 s and not 6 s, and choose the next by the real clients' rule and not at random | They now run the real clients' code ([51](51-a-second-node.md)). Undisturbed nodes are held to their word as before. `"second_node": "late"` gives the old wait |

## Made-up evidence under schemathesis

The route is new, and the exception is no wider than it must be.

`POST /v1/evidence` is a new route, and may answer a body that fits its schema with 400 or 429. No schema can make two signed messages conflict.

## The black box under rounds

As strict or stricter. Both tests that failed were wrong, and `halt` still fails unless its followers were tempted.
The old record's clause takes the node's own word for its round.

No story's faults, waits, load or limits changed, but for the first row. Its chains now have four blocks a slot. Nothing was failing when these were made.

| Change | Why |
|---|---|
| `short` waits for four blocks where it waited for one | So that it spends as many slots under load |
| Votes, checkpoints and two proposals are compared by round. An expiry proof needs a block that closes the last valid slot, and so does a breach of `verdicts_are_current` by expiry. A header has one body | The formats. A later beat of the same slot can still pay the transfer |
| `never_signs_ahead` no longer holds signatures to two slots beyond the true time. It requires that a quorum has voted in the round before, and allows a skip vote seven more | Rounds have no time, so this is S8 as it now stands. What the clock still bounds is a block's beat: `never_final_before_its_beat` is new. `clocks` keeps its faults, though the survey is gone |
| `final_within_three_slots` holds every block to its slot's deadline, and not just some block of the slot | A slot has up to four |
| `nothing_final_without_a_quorum` dates a block by its beat or its proposal, whichever is later, and not by its slot | A beat may be behind the clock. Both are at or after the slot's start, so it is stricter |
| Skip votes count as signatures after a halt, and an old record may sign those of one round only | Timeouts were not counted at all |
| New: `slots_keep_their_limits`, rising beats and room in the verifier, and the vectors' calendar | New rules |

These two were changed **after they failed**, because the test was wrong:

| Change | Why |
|---|---|
| In `halt`, the two followers that see both branches reach their upstreams through a relay that drops `POST /v1/evidence`. Its waits and checks are the same | A follower now [hands its fork in](50-a-fork-that-only-a-client-sees.md), so every validator halted within 20 ms of it, and `was_tempted_after_a_halt` rightly said that nothing had tempted it. The relay restores that. `private` requires the handing in |
| An old record's skip votes must all be *cast during* one round. As ported, they had to *name* one round, which failed in `backups` and `relapse` | The clause was new and misread "the skip votes of one round": in that round L9 also votes for the last of a run of absent leaders. `never_signs_ahead` bounds how far. It is still stricter than before the rounds |

## The lab, when rounds replaced the timetable

Weaker where the first table says so. The rest lost their subject or are as strict:

- The drill's partition shows in a wait of 3,165 ms. Its old check fails through `missed_slots`, and not because the faults missed.
- Twins are convicted in all eight seeds. The old expectation rests on chance, though it holds on its seed.
- The surround scenarios, `no-snapshot` and the forgotten vote were retimed, and each still fails if it misses what it aims at.
- The snapshot gap restores the two ways back, and with the default the test still fails. Any changed limit also lets `not_lost` excuse a true `history_unavailable`.
- `ghost` is covered by the test of every pair of inputs. "Skips a round" is no rare branch, so that list is in effect one shorter.

No seed changed, and `ONCE_FAILED` is as it was. Random scenarios draw the same behaviours for each seed.

| Adversary | Now | Why |
|---|---|---|
| `ghost`, with `audit-ghost` and its test | Deleted | It raced a preview's execution against a header. Nothing is executed before its header now. `mutate` still proposes headers that commit to another body's outcome, and honest nodes must agree on every verdict |
| `evict`, with `audit-evict` and its test | Deleted | It evicted one preview by another. `backlog` now sends its junk for coming rounds, and its test still bounds an honest block's delay |
| `cue`, `sidetrack`, `stall`, `hide`, `hurry` | Choices of `tactics` | The timetable's moments are gone |
| `capture` | Tactics: full blocks for the fewest, justified at the last moment, and honest leaders skipped | There is no roll call to lose |
| `starve`, `backlog`, `echo`, `amplify`, `lure` | The same attacks, by round | |
| `hoard` | Pads to 4.8 kB, not 4.4 MB | No longer message is carried |

| Check | Was | Is |
|---|---|---|
| S8 | No signature over three slots ahead of a quorum's clocks | None before a quorum's votes could have ended the round before. New beside it: the start's bound, and no block final before its beat |
| A block with no room, for `inclusion` and `not_lost` | Over 1.5 MB of 2 MB | Three quarters of its own room, or of 1 MB. A small block counts as full after a skip, where it had to be late |
| `not_lost` | Five blocks; ten for a refusal | Five blocks, which is now less time; ten slots with such blocks |
| A validator whose clock disagrees with most | No part of a quorum from 3 s off | Only from a slot off. The survey is gone |
| Who may tell everyone of a certificate | A steward of any of several slots | Whoever counts that round's votes, once for each certificate. A signal to more than 8 peers counts as a broadcast, where it took 48 |

| Test | Change | Why |
|---|---|---|
| `validators_that_hold_junk_still_fetch_a_justified_block` | Needed 40 MB of junk, not 100 | Only a round's leader can send any. This only shows that the attack was mounted |
| `junk_that_waits_does_not_delay_an_honest_leaders_block` | Needed 2 junk blocks waiting, not 17 | The same. The limit of 600 ms stays |
| `colluders_cannot_keep_the_lead_by_showing_each_block_a_slot_later` | A round later, by `snare` with `bait` | |
| `a_bridge_that_waited_for_a_cut_off_leader_votes_for_the_stand_in` | Every honest round after the cut-off leader's must be final | There are no stand-ins. It covers more rounds |
| `random_scenarios_keep_every_promise_and_reach_the_rare_branches` | "skips a round" for "waits because its clock is off" | Nobody waits for a clock |
| `on_the_slowest_promised_links_each_block_is_final_within_three_slots` | The 12 s run from the proposal, not from the report's due time | A leader now dates its block up to a slot back. By the beat it fails, with 16.0 s. A slot's start was its proposal |
| `validators_that_share_a_link_do_not_overflow_it` | Its 1 s runs from the proposal too | A third of the leaders are dead, and the block after a skip is proposed up to 1 s into its beat. By the beat it fails, with 1.8 s |
| `a_peer_shows_a_forgotten_vote_that_made_no_quorum` | The disk is copied at 11.9 s, not 10. A forgotten vote is one 100 ms after the last with a quorum, not 1 s | No vote fell between 10 and 11.9 s, and now two blocks' do |
| `pieces_that_are_false_or_never_come_are_fetched_elsewhere` | A snapshot is preferred from 400 blocks behind | The default went from 128 to 512, and its quick slots hold only three blocks on `world`. In one seed the second validator came back by blocks, which the test forbids |
| `nothing_is_lost_through_every_kind_of_fault` | Shows that the faults bit by a wait of 2.9 s, not by three missed slots | Blocks that were dated back filled the slots of its 3 s partition |
| `no-snapshot` | The power fails 1 s sooner | It must follow a snapshot's block, or the test says that it missed |
| `adversary-twins` | Expects five contested rounds, not evidence by double vote. A new test requires that of one of eight seeds | The sides skip different rounds, so such a fork holds both offences, and chance decides which is met first |
| `adversary-surround`, `fork-surround-vote` | The second side skips the first one's rounds, by a slow clock. They last longer, and the second has no load meanwhile | Rounds no longer pass with time, so taking turns gave double votes. Both now require evidence by surround vote |
| Planted: the small block, the skewed clock, the full block | Follow the checks above | |
| Planted: pruning | One block a slot | Its heights are written out |

## The node's, the client's and the SDK's tests, when rounds replaced the timetable

As strict, but for the clients' wait. Tests that are not listed changed only in names and types. Real nodes now run with four blocks in a slot.
The staged node puts each block in its slot's last beat, so that its tests of expiry keep their slots, and two new ones use the other beats.

| Test | Change | Why |
|---|---|---|
| `a_status_is_never_older_than_a_tip_that_was_seen_before_it` | Compares the slots that the two have closed | A tip no longer has its block's slot. Heights are compared as before |
| `outside`, the status page | A round in each beat. The countdown reads 0.4 s, for 2.4 s, and the stall is still of 7 slots | The page counts down to the next beat |
| The SDK's balances after a payment | Wait for the next beat, and not the next slot | `minSlot` is `minBeat`. The balances required are the same |
| The SDK's deposit example | Waits on the cursor's height, and at the end for a block two slots on | A cursor has no slot |
| The SDK's old rival | Waits 72 blocks, for 18 | The search covers 16 slots, for 16 blocks |
| The checker's "never answered" | Needs ten slots with room, for ten blocks | As "still refused" does. Ten blocks now take 10 s, and they took 40 |
| Clients in drills and simulations | Call a second node after 1.75 s, for 4.75 s | The real clients' rule goes by the blocks in a slot |
| The benchmarks `flood` and `crowd` | Votes are timed from their block's beat, and the follower's probe is a poll | A round has no time, and the old request is gone |

## The spec's checks, when rounds replaced the timetable

`Progress`, `Restarts` and the unspent nonce are weaker, as above. The rest lost their subject, or are caught by another check.

| Check | Change | Why |
|---|---|---|
| `Progress` | Finality by the first timely honest round, as a temporal property of Validator.tla. It was five slots on the timetable, after three old ones | The timetable is gone. No model now checks the five slots, and the bad past is one round long |
| `Restarts` | Split in two. `Crashes` keeps the signer's separate steps, with the disk intact, at 4 rounds. `Restarts` runs L12 with lost disks, and signs in one step | The survey, and its assumptions about clocks, are gone |
| `Keeping` | Its blocks are of rounds 1 and 2, not 2 and 3, and it rejoins where it resumed | S8 now needs a certificate of the round before, and only a rejoin writes its floor |
| Planted: "a quorum one short", "ignoring the source mark", "rejoining too soon" | Caught by `compare`, and no longer by a scenario. `wide.json` is deleted | The rules' outputs differ at once |
| Planted: the timeouts' quorum, "signing by its own clock", "voting in a closed slot" | Replaced by bugs against S8 and L5 as they now are | Those rules are gone |
| Planted: "voting before the block is synced" | The view says that a block is kept when it is not | That is where S7 now enters the rules |
| Planted: "a quorum that both sides can have" | It no longer changes `overlap` too | Each bug is one expression. It violates the same promise |
| Planted: "leaving the nonce unspent" | The pool also keeps what was paid | With the first edit alone the checker named `validity`, `conservation` and `not_lost`, but not `applied_once`, in five scenarios. Whether a transfer was then applied twice was not established |
| `a_lone_validator_finalizes_and_traces_across_a_restart` | Reads the trace as plain JSON | The rules' lines are not read back as events. It counts the same two starts |

## When the rounds were audited

All three were changed after they failed. The first is **weaker**: it was right for its rule, and the rule was loosened. No wait is
required any more, though the head is. The second asked for votes that nothing promises. Its first replacement excused them, and its second reader
found that weaker, so now it waits for them.

Another reader compared that, and the third, with 744539d. The second is **as strict, but for the later deadline** that its error called for. Only seed 31 of the 160
takes the second run, by a beat 7.7 s beyond the end, and it fails unless the votes come within five slots of that beat. The other findings of that run are dropped:
a late recovery, which this test never asked for, and two transfers that waited over 15 slots for that beat, which the first run ends too soon to see.
The third is **as strict**. One transfer of the 19 needs the excuse, and with the snapshot taken out of the record the checker calls it lost.
It no longer has a node that follows by snapshots over slow links.

| Test | Change | Why |
|---|---|---|
| `it_goes_on_from_its_record_when_a_live_chain_stops_for_a_slot` | Replaced by `…but_only_with_their_head`. It no longer requires a slot's wait after a quorum has said that it is stalled. It requires that no wait alone is enough, with or without that word, until the head is theirs | The rule changed: the quorum's word is what makes resuming right, and the starter's own timer added only delay |
| `any_number_of_wrong_clocks_costs_only_time` | A run that finalized a beat beyond its own end may cast its last votes in a second run, which lasts until five slots after that beat. All else is judged on the first. The excuse for unpaid transfers now needs such a beat | In seed 31 the scenario runs one of two clocks 70 s ahead, and the test sets the other an hour ahead. The chain then waits for that beat, as documented |
| `the_excuse_covers_what_real_nodes_do` | The validator is cut off, where it was 9 to 18 s away, and its clients are told to wait for it. The assertions are the same | It needs a node that passes over its client's block. The distant one stopped doing so: it took no snapshot, and gave all 19 receipts |

Not listed before, and stricter: `tests/restarts` now holds every signature to S8 by the certificates on the victim's disk. Its new switch for the check of
marks is on in the random attack, as the check always was.

## The exit status of `tessel status`

A second reader finds it **forced, and as strict**. These tests no longer ask for exit 0, but two new ones pin 0, 3, 4 and 5.

| Test | Change | Why |
|---|---|---|
| `a_validator_that_the_chain_needs_moves_with_its_history`, two tests in `cli/tests/user/devnet.rs`, and the helper `answers` | They read the JSON of `tessel status` whatever its exit status, and a node "answers" unless that is 1. Their assertions are the same | The command exited 0 whenever the node answered. Now it exits 3 or 4 for the starts and stalls that these tests go through |

## When the simulator's core thread began to take time

[Entry 75](75-a-core-thread-that-takes-time.md) has the traces behind the first five. Their second readers found:

- **As strict:** `no-snapshot`, which still fails if it loses no snapshot, and the siege's junk.
- **Weaker, and forced:** the second, third and fourth. The second also takes a later round's skip certificate, and one early vote is enough, though the block's delay
  may have caused the rest. The third allows a burst whatever leaks while it waits. Its rate is the same.
- **Weaker without need, and put right in 93f894a.** False evidence on a lost disk was passed over, and is now a violation. The inbox's bound of 0.5 s was tested
  only for a shard, which now goes first, and is tested for a vote too. A siege's blocks must again be valid in time, with 2 s more for four hops.
  All 263 sieges of seeds 85000000 to 85002999 kept every promise.

| Test or check | Change | Why |
|---|---|---|
| `no-snapshot`, and its test | It failed, by never losing a snapshot. The test now finds when block 128 is reported in a run with no cut, and cuts the power 1 ms later. The scenario's own cuts are 20 ms later | They were aimed by hand at 5 ms after that block, which now comes later. The same branch must still be reached |
| An honest block is valid in time | Not owed by a validator that holds a skip certificate for its round, if an honest validator voted to skip that round or a later one before the block was proposed | No delay of the block can have caused such a vote, and nobody executes a skipped round's block. Seeds 51009655, 51009835, 51013164 |
| Checks on the core thread, for each peer | They count from when their message reached the node. The bound is the same | Four minutes of an honest peer's certificates were charged to the moment at which a pause ended. Seed 51008371 |
| Who may tell everyone of a certificate | Also a validator whose certificate has no other honest signer | Five attackers of seven chose their own collector. Under a third cannot. Seed 51016613 |
| A halt leaves evidence | Evidence on a disk that the scenario then took away counts, and is verified like any other | The only honest node had stored it. Seed 51004340 |
| The inbox's tests | Lanes for priorities, and shards before votes. The two floods run in both lanes | The order changed on purpose |
| The siege's parked junk | Begins with the byte of each lane | All of it would have gone to the last lane |
| `explore` | One seed in eight, if it has `mutate`, has it stand for a third of 1,200. Those have the bounds on colluders' time in place of the check that blocks are valid in time | So many may hold each hop up for 0.5 s. The tests' seeds are drawn as before |

## The pages

A second reader finds them **as strict**. Every text that was required still is, and every count is still exact.

| Test | Change | Why |
|---|---|---|
| The two tests of the page in `node/tests/outside.rs` | Replaced by four. The grid's counts are of voting and silent validators, where they were of signers: 6 and 1 for 5, 1 and 1, and 1,140 and 60 for 800, 340 and 60. The signers are counted on the block's page. Look-ups go to their own pages | The grid showed the last certificates, which in a stall is wrong |

## The withdrawal queue, and the kinds of proofs

None was changed after a failure. A second reader finds all **as strict but the second**: no test was left of a signed order behind an old stranger.
It now runs both with and without one. No vector was dropped, or changed its mark.

| Test | Change | Why |
|---|---|---|
| SDK: `the withdrawal example pays once, though it is killed and run again` | It kills the example once the journal holds the signed transfer, where it waited for the order's file | That file is gone. The moment is the same |
| SDK: `an order whose nonce another program used long ago…` | It no longer plants a signed order, and names the stranger with `skip`, not with a file. The exit statuses and the balance are the same | The queue signs nothing past a stranger's nonce. An order that was signed first is in `withdrawals.test.ts`, with a recent stranger |
| The SDK's vectors and spellings, and `protocol/tests/spellings.rs` | A page of the feed is read whole, and from the cursor that the format page gives a file | Pages have a kind, and may start after height 1 |
| The black box's `feed_is_whole` | Calls `history`, which is the old `feed` under another name | `feed` now judges a file |

## The operators' drills

A second reader finds both **as strict, or stricter**. The node must still fail, and say the same words.

| Test | Change | Why |
|---|---|---|
| `cargo xtask operate`: `refusal` | It keeps the node's input open, waits for it to fail, and requires that it never said "started" | With its input closed, the node ended itself by SIGTERM before it could say why it refused, and two new drills failed for that |
| `a_validator_that_the_chain_needs_moves_with_its_history` | One assertion more: the exported copy refuses to start | That is new |

## Abandoned blocks, and asking far ahead

All were changed with the behaviour that they pinned. Their second readers found two **weaker without need, and put right in 93f894a**: the first compared only the number
of keys, and `polled` hid polls from the check that none is sent. The rest are **as strict**, with the new test that counts far requests and their polls exactly.

| Test | Change | Why |
|---|---|---|
| `an_abandoned_block_leaves_its_keys_in_the_index` | Replaced by `a_store_has_the_same_keys_whether_or_not_blocks_were_abandoned` | It recorded the flaw |
| `an_abandoned_block_loses_its_body_and_keeps_its_header_and_certificate` | Now `…leaves_only_its_certificate`: the header must be gone | Evidence needs only certificates |
| The helper `asked_for_pieces` in `sync/tests.rs` | It leaves out requests for rounds above the highest certificate too | It is meant to leave out what is asked on the word of the clock, and knew those by their asking for bodies. The far ones ask for none, which failed `what_does_not_come_is_asked_for_again…` |
| The helper `polled` there | It leaves out polls that ask for no bodies, and a new test counts those | After a long silence one goes with every eighth far request, which failed the count of three in `an_informant_is_polled_once…` |

## The slow chain of `cargo xtask monitoring`

A second reader **accepts it**. The old test was wrong, since it did not make its fault. The new one does not try the rule near its threshold.

| Test | Change | Why |
|---|---|---|
| `each_alert_fires_where_it_should_and_nowhere_else_and_each_panel_has_data` | The slow chain has 4 validators and hops of 0.45 slots, for 3 and a third. The test now first requires that most of its blocks take over a slot. The rule, and the alerts expected, are the same | It failed once the rules for starting and for a block's date had changed. Only 3 of that chain's 29 blocks then took over a slot, which is the rule's very threshold, so it no longer made the fault |

## Checks of the spec

A second reader finds the planted bugs and `Progress` **as strict**. The narrower bug is no easier to catch. `Together.tla` is **weaker, and forced**: it would
miss an invented ping, but only one with such a time.

| Test | Change | Why |
|---|---|---|
| The planted bug "forgetting the skip certificate on restart" | `limping.json` keeps its five restarts, and has ten more in 80 more seconds. The bug, the seed and the rule that it must break are the same | The bug shows only if a skip certificate is the highest when the node stops. Once the rules for starting had changed, none of the five stops fell there, so the bug had no effect |
| `Progress`, in checks.toml | `Led` is now `Leaders`, which gives the same leaders | So that any may lead the past |
| `Together.tla` | A ping whose time no clock showed need not be in its sender's trace | The host sends those to see who is alive, outside the rules. They failed `cargo xtask traces` |
| The planted bug "believing any signature" | Now only a certificate's is believed. The scenario and the rule are the same | Forged evidence was believed too, and once it came first every trace was rejected for accusing the honest, before the rule that this bug is for |

## Forwarding a peer's transfer

A second reader, who did not write the change, **accepts both.**

| Test | Change | Verdict |
|---|---|---|
| `Pool::check`: "is a peer's, and is being forwarded" | Deleted | It forbade the mend itself. No weaker form holds between calls, since the client's transfer may leave before the peer's that it ran behind. `a_peers_transfer_is_forwarded_if_a_clients_runs_only_behind_it` now pins which are not forwarded: a later nonce, and another wallet's |
| `Pool::check`: the outbox's length | At most the pool's, for its clients' | Forced by the same. It is weaker: it would see a leak later. What a round sends is still bounded by the allowance, which peers' transfers spend too |

## Credit

A second reader found them **weaker**: three of the four state what must hold whatever a transfer's standing. They now run with each, and the floods with each pair.
The fourth's loss is forced, and is as described.

| Test | Change | Why |
|---|---|---|
| The four older tests in `mempool/unchecked.rs` | Their helper offers each transfer as earned. Their assertions are the same | Only those go by fee now. So `a_busy_wallet_that_pays_more_gets_most_of_a_batch…` no longer speaks for a wallet without credit, which beside a backlog of earned transfers is sure only of its turn at three eighths. Three new tests cover claims |

## The blocks of `misfit_shards`

A second reader **accepts it**. It covers more kinds of bad block, and a wrong state half as often.

| Test | Change | Why |
|---|---|---|
| Every scenario with `misfit_shards` or `lie` | Every second header that had a wrong state now has a wrong root of its transfers instead. The first is as it was | No test had failed. [A node that did not check that root](82-twenty-bugs.md) passed every replay |

## Not listed when they were made

These came between 9b6c5eb and f3507db, and were read by someone who made none of them.

| Change | At least as strict? |
|---|---|
| The transcripts follow the new rules for starting, for a block's date and for a stall after 8 rounds. Those of deleted clauses are gone. `it is running` now rejoins, where it resumed | Yes, since 93f894a. Each is still exact. Two cases had been lost, and are back: whom a validator tells as it starts, and that a starter skips no round however long it lasts. `l12_no_record` now watches skips too |
| The replica's validator tests expect the new floor, and one finalizes its block so that its chain still counts as live | Yes. The marks are still exact |
| `Restarts` excuses a second block in the round that is found, and no longer every vote of that round | Stricter, since 93f894a. Until then it excused that block with no stalled quorum too, which the protocol's page does not |
| `Timed` holds a restart on slow links to five slots, not six, but had fewer draws, moments and slow links | Nearly. 93f894a put them back, but for one draw at one moment |
| `links.rs` bounds finality from the beat too, and tests a thin link | Stricter. Nothing was removed |
| `snare` dates its block no later than L4 allows | Forced, or its blocks are refused. It does not use the later dates that a stalled round allows. With the old dates, the longest wait in `third-slow-snare`, seed 1, was 328 s, for 332 s |
| Clients call a second node after 0.6 s of silence, not 1 s | Forced: the lab's clients are the real ones. No limit changed, so a bound on a wait behind a silent node is 0.4 s easier to meet |
| The test of a third that is 300 blocks behind no longer required "serves bodies alone" (d9b9215) | **No.** That scenario needs no bodies now, but then nothing held a snapshot and the bodies after it to five slots. A second run, in which the chain stops only 1 s before the heal, requires both |
| `refind` makes no search for finding 1, and replay goes by what a block was executed from | Yes. No run could show that finding, and its guard must still fail. Replay checks more |
| `full-byzantine`, `full-power-loss`, `full-cut-off` and `full-fork` keep each wallet to one node (f3507db) | **Another workload, and not shown to be as hard.** It adds bursts and new wallets, but a wallet's nonces no longer come through many nodes. Their runs cannot replace earlier ones. They were not run for this reading |

## The journal of fjall, in debug builds

| Test | Change | Why |
|---|---|---|
| `damage_to_any_file_gives_an_error_or_a_store_that_is_whole` | None to the test. fjall is now built without its debug assertions in tests too | The damage fell on a length in its journal, and tripped an assertion that no release build has. The test now sees what a node would do |

A second reader **accepts it**. The test passes with `--release`. That alone shows little, since it passed with the assertions on too: the journal's layout,
and so what the damage hits, differs between runs. So eight bytes were inverted at each of 200 places, at both ends of a small journal. With the assertions on, 34 tripped the one
about lengths. In a release build none panicked, and each gave an error or a store that was whole up to an earlier point.

One of the 200, a sequence number of all ones, tripped a check for overflow, which is now off there too. One gap remains: the test seldom hits a batch's
sequence number, which fjall's checksum leaves out.

## When a feed is owed proof

| Check | Change | Why |
|---|---|---|
| An exchange that saw both sides of a fork has evidence in time | Through a node that prunes, a feed's time now runs from that node's halt. It ran from the conflict, if the node had evidence by the end of the run | In seed 54002277 it asked for proof at 545 s, which no node that the feed calls had until after 607 s. [The lab's page](../docs/develop/testing.md#what-is-checked) already said that none is owed before |

A second reader **accepts it. It is looser, and forced.** The seed fails the old check and passes the new one. The feed's only honest node keeps 22 bodies, and halts
at 617.8 s, when a follower hands it the proof. So the old check excused the feed if the run ended before then, and blamed it for 545 s if the run went on. The page's sentence
is older than the failure. Followers, and feeds that call an archive, are judged as before, and another check still bounds how late a node may halt.

## A lock that a resumer is still checking

| Test | Change | Why |
|---|---|---|
| `a_fetched_lock_binds_a_resumer_only_once_it_is_checked` | An audit wrote it to require no conflict with a slow worker, and it failed. It now requires the conflict, as the other tests of the case that is left do | The protocol's page said "shown", and now says "received and checked". Whoever can slow a check can as well delay the message. Waiting for checks would let anyone hold up a starter that the chain needs |

A second reader finds it **truthfully described, but not as strict**. The test was right about the page as it stood, and the promise was narrowed to fit the code.
Nor is it quite forced: waiting only for the checks that are under way when the quorum is complete would pass the old test, and is bounded. But that would shut no attacker out,
since the same block can be held in the inbox or on the wire a moment longer. So it is **accepted as a stated limit, and not as a mend**. The half with a quick worker
still requires no conflict, and the other half accepts only two conflicting signatures as its failure.

## The storm's limits

| Test | Change | Why |
|---|---|---|
| `replica/tests/storm.rs` | Its author narrowed it after a failure: the gap at which a snapshot is wanted is now never below the interval between snapshots | Below it, a node whose peers do not serve their last state asks for that for ever. The defaults, 512 and 256, rule that out, and real nodes cannot change them |

A second reader finds it **truthfully described and harmless to real nodes, but looser, and not forced. It is not accepted as a mend.** Without the narrowing, one of the
seeds 0 to 10,999 fails: in 5931, with a gap of 2 and an interval of 256, a validator stays at height 10 of 96, though every peer has every body. The defaults do rule that out, since a node
that is more than 512 blocks behind always has a saved snapshot ahead of it. But the fault is the code's, in limits that `Limits::is_valid` allows and two of the lab's tests use, and the narrowing
changes the limits of about half of the seeds. If `snapshot_wanted` takes the last state only when a saved snapshot is ahead too, which changes nothing at the defaults, all 11,000 seeds pass the old test.
The commit's title, "Make the storm quicker", does not tell of the narrowing. Its other changes loosen no check.

The code has since been mended in that way, and the test is as it was.

## The planted bug that forgets a skip certificate

A second reader **accepts it** as at least as strict. It still needs a skip within 8 s of the mute, and would fail, not pass, without one.

| Test | Change | Why |
|---|---|---|
| "forgetting the skip certificate on restart" | `limping.json` keeps all its faults, and goes on for 30 s. Proposals are muted, and the validator is then restarted once more. The bug, the seed and the rule that it must break are the same | For the second time, a change of timing left no stop after a skip, so the bug had no effect. Now the last stop follows 8 s in which rounds can only be skipped |

## The SDK's deadlines and the bridge's freeze (B23, B33)

| Test | Change | Why |
|---|---|---|
| `sdk/test/liars.test.ts`, "the requests of a turn share one deadline" | The second request must now also fail, with the deadline's error | Its stand-in for `fetch` ignores the signal, and the SDK no longer leaves that to `fetch` |
| `bridge/test/devnet.test.ts`, "a real fork freezes the bridge" | It waits for each freeze, mines 64 blocks, and then waits for the commands to end as before | They now end only on a final freeze, and anvil mines nothing unasked |
| The same test's fork | The old signing records are written into their own files, and each start has an empty mirror. Nothing that it asserts has changed | Since B1's mend, plain copies do not sign, so the devnet never came up. Exact images after a reboot still fork |
| `bridge/test/relay.test.ts`, the tag that is not registered | It calls `carry`, which is the former body of `relay` | `relay` now returns only on a final freeze, and this test's feed just ends |
| `sdk/test/liars.test.ts`, "the requests of a turn share one deadline", again | A real server takes 600 ms of the mocked clock for each request, in place of the stand-in for `fetch`. The deadline and the error are the same | The SDK no longer uses `fetch` ([B66](B66-one-answer-ends-the-sdk.md)) |
| `sdk/test/drip.test.ts`, "a deadline holds even if fetch forgets its signal" | Replaced by six that see a real connection close | The same |

**A second reader** found the first four as strict as before. The freeze is still the command's own, since the test only mines, and the fork's assertions are unchanged. The last two are that reader's own, and a third accepts them: a real socket is the stricter test.

## An archive that passed over more than was pruned

| Test | Change | Why |
|---|---|---|
| `an_archive_gives_up_history_only_when_every_upstream_has_denied_it` | The archive must end with 8 bodies missing, where it was 16 | Its upstreams have pruned 8. The other 8 were [B10](B10-an-archive-passes-over-bodies.md) |

A second reader **accepts it** as stricter: the count is still exact, and the old one asked for the bug. That reader also compared the SDK's, the CLI's and the Rust client's tests with 1f00fe2,
for the bugs of the withdrawal queue and of the commands. Helpers were moved, and no expectation or limit was changed.

## Old disks in three forms (B1, B2)

| Test | Change | Why |
|---|---|---|
| `no_case_left.rs` | Its four scripts are as they were. Each must hold with no reboot and in new files, and must still fail as an exact image | The third form is open |
| `lab/tests/old_disks.rs` | The same, with 8 seeds of each story in each of two forms, for 60 or 200. The known failure takes the two stories that fail most often | Time. `OLD_DISK_SEEDS` runs more |
| Drills and `blackbox` | Each node has a memory of its own. A restore keeps the record's file and drops the mirror, and a twin gets a copy of the mirror | A plain copy would now count as lost, which would make these tests easier |
| `blackbox/old_disk.py` | It takes the form. Validator 3 gets its record before the start, and the chain need go on only with no reboot | Without a record it could never have ended a stall. A copy now waits |

**Read a second time.** `no_case_left.rs`, the drills and `blackbox` are as strict as before, and `old_disk.py` still conflicts in each mode as an image. `lab/tests/old_disks.rs` was weaker:
played as images, which is to say without the fix, four of its six stories passed all 8 seeds. Each now also plays seeds that conflicted as an image. The story with a collector that hides
certificates has none among 200, so only `no_case_left.rs` shows that way. All six stories passed 200 seeds in both forms.

## The inbox's lanes

| Test | Change | Why |
|---|---|---|
| The meter's bound on colluders | None in the end. Forwarded transfers and `Received` were held to 1 s for a while, and are back at 0.5 s | Second reader: that was weaker, and the check was right. The system was mended, as [B60](B60-honest-peers-in-debt.md) says |
| `old_certificates.rs`, and `one_upstream_cannot_hold_a_follower_back_with_statuses` | Removed, after they had failed without the fix and passed with it | They went by the clock and took minutes. [B35](B35-old-certificates-for-free.md) names the three that count work in their place |
| What `inclusion` and `not_lost` count as a full block | None in the end. For a while they took a leader's word for its bound | Second reader: that was weaker, and hid that the fix for [B59](B59-blocks-too-large-for-their-leader.md) broke both. The older check is back |
| The story `backlog` | It goes on for 90 s more, and then everything must be settled | Stricter. It ended with no look at what was unpaid |
| Findings 18 and 19 of `xtask/refind.toml` | The same two faults, planted in the new code | The lines that they quoted are gone |

## The story `checkpoints`

It failed in the first whole run of `blackbox/stress/run`: its follower gave no proof for over two minutes. **The story was wrong, and not the system.**
Its upstreams withhold the header of the last snapshot, so the follower must wait for that of height 768. The story slept for 80 s, and took for granted that
the chain then makes eight blocks a second. But it was given half a core, and it needs more than one.

| At 1f00fe2, with seed 1. One run each | Height of the checkpoint | Blocks a second while the follower waits | It has a new block after, of an allowed 20 s |
|---|---|---|---|
| On a core with another story, as in that run | 599 | 3.1, and later 1 | 54.3 s |
| On one core | 635 | 5.7 | 23.7 s |
| On two cores, as the story is now | 636 | 7.9 | 16.6 s |

In each, the follower served within a second of height 768. The nodes and the clients take over four fifths of a core before the follower starts. It then adds 8 to 10%, and the
story's own process as much again, in dropping 110 to 240 requests a second. Those are the follower's repeats, which the short slots make eight times as frequent. It was not B50: the
load was about 25 transfers a second, and few rounds were skipped.

| Test | Change | Why |
|---|---|---|
| `checkpoints` | It gets two cores, as the other stories with short slots do. It takes its checkpoint at height 635, and not after 80 s | That is the height which 80 s gave at full pace. The faults, the load, the checks and the 20 s are the same |

A second reader **accepts it**. The fault was in the half core, which `blackbox/stress/run` gave it and `blackbox/run` never did. The story of 1f00fe2, unchanged, was run once with that
commit's program on two cores: it took its checkpoint at height 636, the follower had a new block after 16.4 s, and all 53 checks passed. So height 635 asks as much as the 80 s did.
One gap is closed: after three minutes the wait went on from any height, which might be just below a snapshot. It now fails.

## The reproducers on real nodes, read a second time

These are the changes to `blackbox` from 2c0109d to 0e636e9. PROMISES.md is untouched, and but for `checkpoints` and the rows below, no story of 2c0109d has another seed, load or limit.

| Change | As strict? |
|---|---|
| `old_disk.py` let the chain stand still after a reboot | **No, and not forced. Put right.** The first script kept no memory between lives, and the chain had to go on. With `copy files` it did, in three runs of three |
| `long_stretch` gave the feed 0.25 s more for each block that it was behind | **No. Put right.** A slow feed is the open part of [B36](B36-a-long-stretch-without-finality.md), which the story is there to show. It has its first limit again |
| `old_disk` and `old_disks` come in three forms | Yes, taken together: all three count for the same promises, and every other story restores an exact image after a reboot. The two plain names, and `old_disk.py` by default, are now the easiest form |
| `restored_queue` calls `recover`, and tells `skip` which order was paid | It has more restores, at worse moments, and no wait. But it follows the new guide, so it says nothing of an operator who leaves out `recover`, who [can still pay what nobody is owed](B17-paid-twice-after-a-restore.md) |
| `no_node_fails` and `nobody_is_accused` leave out damaged nodes, and followers that were lied to or shown a fork | Yes. Only the new stories do those things, and other checks judge them |
| Five of the new stories have two cores, for one | Yes. None is meant to starve its nodes |
| `halt_is_forgotten.py`, `evidence_memory.py`, `key_runs_twice.py` | Stricter: a new store must still be halted, there are more shapes of body, and a kill that misses fails |
| `after_a_fork.py` and `founders_addresses.py` are gone | The tests that [B47](B47-after-a-fork.md) and [B29](B29-founders-addresses.md) name took their place. Those were not compared line by line |

## After the third run of the promises

That run's verdicts stay as they were. A second reader accepts all three: the first asks as much of what is signed and said, and the others only mend the check itself.

| Test | Change | Why |
|---|---|---|
| `an_old_record_counts_as_lost`, and its third forgery | The validator may be `catching_up` as well as `waiting`. It must still say "old copy", and what it may sign is the same | Since [B18](B18-nodes-without-stores.md), it does not answer clients in such a stall, and its phase says so |
| The forgery `twenty_one_seconds_of_nothing` | Its 21 s begin at the record's end | A block came 1.7 s after the last mark, so the forged gap was under 20 s |
| `restored_queue` | It waits for the journal's folder before it begins | On a full core the queue had not started within 2 s, and the story crashed |

## Health checks for an address that is over its rate

| Test | Change | Why |
|---|---|---|
| `health_checks_are_answered_for_an_address_that_is_over_its_rate` | A block is finalized first. What it asserts is the same | It wanted a 200 from `/ready` on a node that had finalized nothing, which is part of [B28](B28-ready-with-a-slow-clock.md) |

**A second reader** agrees: the test is about the rate, and still wants its 200.

## The replay window's property

| Test | Change | Why |
|---|---|---|
| `nothing_is_new_twice_and_recent_numbers_are_new_once` | The window's floor is first set to 0. What it asserts is the same | It wanted numbers below the very first to be new, which is [B49](B49-replays-after-a-restart.md). `network/tests/intake.rs` tests the floor |

**A second reader** agrees: with a floor of 0 it is the old property, over the same steps.

## Lost blocks, and answering after a start (B18, B19, B31)

| Test | Change | Why |
|---|---|---|
| `l03_not_twice.txt`, `l09_runs.txt`, `l10_answering.txt` | The block that leaves the validator far behind is final, and not only justified. What it does is the same | A block that is only justified may be lost, and no longer bars a leader |
| Two tests in `sync/checkpoint.rs` | The upstream finalizes its last block a little after the follower starts. Their times and assertions are the same | A follower must now see the chain move before it answers |
| `a_node_is_fresh_only_once_it_is_oriented_and_level` | It is given the node's doubt, and has two more assertions | The interface changed |
| `cluster`'s `lost_blocks` and `culprits` | Five slots for 30 minutes, and five minutes for 30. The restart of everyone comes after 10 s in which no block gets through | Stricter. The chain would otherwise have gone on before the restart |
| Two in `restarts/left_open.rs`, and `signer_init_lets_a_wiped_validator_end_a_stall` | They see that the validator has resumed by its event and by its reason for waiting, and no longer by its phase | A validator that signs in a stall may still not answer clients |
| `a_validator_that_fetches_at_half_its_thin_link_does_not_overflow_it` | 100 transfers a second, for 20. Its limits, seed and expectations are the same | It needs the validator to take a snapshot. At 20 a second the bodies come with their headers, and it took one only when [a fault](B32-a-starter-lacks-its-peers-head.md) had dropped some: on 4 of 8 seeds at 1f00fe2. Now it does on 8 of 8 |

A second reader **accepts these.** The transcripts keep their outputs, and `l03_lost_block.txt` has the case that they gave up. The event of resuming is what the three tests of restarts were about. The thin link's test
needs a snapshot in order to say anything, and still demands one. Two changes were not listed, and weaken nothing: B53's reproducer became an expected failure, and a call in `acting.rs` has a new argument.
But `culprits` had come to pass without [its fix](B20-a-stray-block-hides-a-fork.md), and has two more cases.

## Cancelling in a new journal (B17)

| Test | Change | Why |
|---|---|---|
| `sdk/test/withdrawals.test.ts`, "an order that the wallet cannot pay holds up no other" | Its queue has `validSlots: 5`, for 30. What it asserts is the same | Time. `cancel` now waits that long in a new journal too. |

A second reader accepts it: it is a setting of the queue, and no limit of the test.

## The record of version 4

| Test | Change | Second reader |
|---|---|---|
| `a_record_of_version_4_is_read` | Its record also holds its last vote, so that a test of copies can share it | As strict: the assertion is the same |

## Nodes that may not answer yet (B18, B19)

| Test | Change | Why |
|---|---|---|
| The same two in `sync/checkpoint.rs`, and `away_since` in `sync/passed.rs` | The follower's clock starts before the upstream's last block, and not after it. Their durations and assertions are the same | They wanted a follower to answer after one step to a block from before its start, which is [B19](B19-a-follower-in-the-past.md) |
| Two in `forks/main.rs`, of a record that is behind and of an empty disk | They read the same reason for waiting from the status, and no longer from the phase | They wanted a validator to answer clients though no quorum of stores had answered it, which is [B18](B18-nodes-without-stores.md) |

A second reader accepts both: each asserts what it did, but for the answer that was the bug.

## The store's guards (B6 to B8, B12 to B16), read by someone else

No older test's expectations, limits or scenario changed. In the store's `faults` and `journal`, two helpers moved to `common`, and a folder is copied without `cp`. Both are as strict as they were.
The reason for the copy was that a child process shares the lock of another test's store for a moment. `faults` still starts such children, so the store now unlocks its folder when it closes.

## The storm's end (B18, B19)

| Test | Change | Why |
|---|---|---|
| `storm.rs` | On the chain that stands still, a node must be level, and a validator signing, as before. If it then says that it cannot know whether it is current, for a reason that is true, one more block is made final, and it must be running. Seeds, faults and the deadline are the same | It demanded answers from a follower whose upstreams might all be cut off, and from a validator below a justified block that might be final |

A second reader agrees that the old test was wrong, and finds the new one **weaker in one respect.** Height, history and signing are demanded on the chain that stands still, as before.
But the test does not check that the reason is true. It grants the extra block to any follower that says `Standstill` or `OldBlocks`, and to any validator that says `Undecided` below an undecided block,
even one that started long before and has seen many blocks become final. The old test would have failed such a node. The block should be granted only to one that has not been running since its last start,
and has not seen the chain move for long enough to know.

It now is. `Heard::bears_out` grants it only to a node that has not answered since its start, and checks its reason: a justified block above its last final one, a peer whose first status already named that block, or that block being older than the start.

Another reader finds that change **at least as strict as the test before it.** Each clause only narrows who gets the extra block. `last_final < length` has gone, but a level node can hold a higher justified block only if there is one.
Against the test of 1f00fe2 it still excuses one thing, by design: a node that has never answered since its start. For `Undecided` it does not check that the block was justified before the node had heard from a quorum.
Demanding that a peer's first status name it passed 300 seeds of both tests. It was not kept: a correct validator can hear of a higher block while it waits for that quorum.
Neither form catches, in the usual 50 seeds, a validator whose bar follows each new justified block.

## Tests that founded one chain twice

| Test | Change | Why |
|---|---|---|
| The node's `cluster` and `private_fork` | Each chain has fresh keys, as `tessel devnet` gives it. Nothing else has changed | With the same keys, two tests that began in one millisecond founded the same chain. That is one key in two homes, so each was raised to the other's [mirror](B01-a-third-of-old-disks.md), and waited. With 60 copies at a time, 68 of 180 runs failed, and none does now |

A second reader **accepts it.** The seed gave the keys, and no fault. Leaders are drawn from the chain's id, which already changed with each run's start. The load, limits and assertions are the same,
and the nodes were right to wait. A failing run's keys can no longer be had again.

## The rest since 1f00fe2

By reading only, and by someone who made none of these changes.

| Change | Was the old test wrong? | At least as strict? |
|---|---|---|
| The story `backlog` goes on (91c3193) | Too lenient | Stricter. Its first 90 s are judged as before, promise 5 applies for 90 s more, and then all must be settled. Clients ask again before that, so it does not show that nodes alone drain the backlog |
| `blackbox/proofs.py` and `clients.py` check each spelling (B30) | Too lenient | Stricter. The shapes include the old checks of kind, version and time |
| `blackbox/network.py` and `stories.py` give each node a memory, and clear it | No, the signer changed | Yes. A wipe and a restore also lose the mirror, which is the hardest form. The backup's pause of 50 ms only moved |
| `blackbox/restraint.py` and `doctor.py` take `catching_up` too | Yes, as said above | Yes. "old copy" is still required, and the forgery still removes every status that says it |
| `check/starts.rs` excuses only an exact image | No, there are new forms | Stricter. An image is the default, so older scenarios are judged as before |
| The meter names the lane `Transfers` | No, the lane is new | The same: 0.5 s, as when transfers were in `Light`. A new assertion pins it |
| The lab's `halts.rs`, `audits.rs` and `sim.rs`, and `scenarios` | No | They only gain tests and scenarios. `drills.rs` is unchanged, and the one change to `links.rs` has its verdict above |

## The mirror's seal (B1, B71)

| Test | Change | Why |
|---|---|---|
| `known_b01_a_mirror_that_has_missed_a_run_vouches_for_an_old_copy` | Is now `a_mirror_that_has_missed_a_run_vouches_for_no_copy` | The bug is mended |
| `a_copy_is_adopted_only_if_...` | A clock before the founding is refused also where no birth is kept, and two cases are new | Stricter |
| The drills, `blackbox/machine.py` and `blackbox/disk` | Each node's seal is in the folder that stands for its memory | Twins stand for different machines, and would break each other's seals |

A second reader finds these **stricter, or the same.** The first has the old steps, and now requires the loss. What is left of its bug has a new `known_b01`.

## A follower's clock (B19)

| Change | Why |
|---|---|
| `sync/upstreams.rs`: a follower whose clock is 1,000 slots ahead must wait, where it had to answer | That exception let replayed blocks be believed. One that is five slots ahead must still answer |
| The same file expects `OldBlocks` for `SilentUpstream`, and `ClockBehind` for one `Standstill` | It still must not answer. A silent upstream is no longer a reason, and a slow clock now is |
| `away_since` in `sync/passed.rs` starts a slot sooner, and sees its last block come | Those archives knew that they were current only by blocks from their own future. It now also asserts `Running` |

A second reader **accepts these.** A clock that is 1,000 slots ahead sees what a right one sees of a replay, so the old test demanded the bug. That is a loss of availability, which B19 records.

## Bodies behind a gap (B10)

| Change | Why |
|---|---|
| `known_b10` is now `it_fetches_the_bodies_before_one_that_nobody_has` | The same scenario, with the right outcome required |
| `History::add` lets each funded account pay, and `storm.rs` has a third kind of run | For new tests. Older histories have one funded account, and older runs draw the same numbers |

A second reader finds the first **stricter,** and the older histories and runs unchanged.

## The withdrawal queue without `recover` (B17)

| Test | Change | Why |
|---|---|---|
| "known B17: without recover..." | Is now "without recover, an order is paid once though its lost transfer waits for an earlier nonce", with a slow clock and a lower `validSlots` too | The bug is mended |
| That one, and "orders that changed nonces since the backup..." | The wallet first pays an order of 1 | A new process no longer signs two nonces at once, which both need |
| "...through kills and restores at random" | Calls `recover` after one restore in five, and not after each | Stricter |
| The SDK's devnet | Funds 30 wallets, and not 25 | Each new test has its own |
| "two processes that are killed again and again..." | Has a file of its own, `kills.test.ts`. About a fourth of the kills wait until something new has been signed | Most would now come while the process waits to sign. The file runs beside the others |
| "an order is paid once though a node calls it expired..." | If the kept transfer has really expired, the node keeps the next | It is valid for eight slots, and not 30. The assertions are the same |

## Clocks that are not believed (B40)

A validator now believes little of a `clock_skew` ahead, so older tests would no longer bring the rules to a wrong time. A scenario's `unseen_skew` does that as before. No limit, seed or check is changed.

- `clock-creep`, `clock-creep-far` and the 160 seeds of `any_number_of_wrong_clocks_costs_only_time` have it. The last gains 24 seeds without.
- The two older tests of `lab/tests/clocks.rs`, and `half_of_the_clocks_jumping_together_costs_only_as_long_as_it_lasts`, run each seed both ways. Of `explore`'s creeping clocks, two in three have it.
- `known_b40` is now an ordinary test, in `clocks.rs`.

A second reader finds those as strict, but **two things had become weaker, and are put right.** The other jumps that `explore` draws, and a third of its creeping clocks, no longer reached the rules.
`random_jumps_ahead_break_no_promise_when_they_are_believed` plays those of the 500 scripted seeds, and of the seeds that once failed, as before. And `rejoin` and `rejoin-slowly` no longer started a validator
an hour ahead, so they have `unseen_skew` too.

`it_takes_more_peers_than_can_lie_to_bear_a_lead_out` now expects the part of a lead that two peers bear out to be believed, where it expected none. One peer still moves nothing.
A second reader finds that **as strict.** The rule changed on purpose, and two of four are more than can lie. The answers are the same, each time is still exact, and the whole lead is still believed at 3,000 ms short and not at 3,001.

## A stretch without finality (B36, B37)

| Change | Why |
|---|---|
| The two `known_b36` tests are now `b36_no_answer_grows_...`, and the `known_b37` that went by the clock is `b37_the_work_for_each_block_...` | They count bytes, checks and visits, and require the right outcome |
| `long_proofs_are_not_hoarded` offers its three proofs from the shortest to the longest | In the old order the later ones are found within the first, and nothing would be there to hoard |
| `json_that_would_grow_into_a_huge_tree_is_not_parsed` has two smaller cases too | The limits are lower |
| Three planted bugs of S4, and finding 132 of `refind.toml`, quote the new code | They plant the same faults |

A second reader finds B37's test **stricter,** since the old one only printed, and the planted faults the same. B36's have their verdict [below](#the-clients-tests-b17-b22-b36-b70-read-by-someone-else).

## Busy leaders and slow links (B59, B72, B74)

| Change | Why |
|---|---|
| `known_b59_very_slow_leaders_lose_eight_rounds_in_a_row` is now `very_slow_leaders_do_not_wait_for_transfers_to_be_checked` | The same scenario and seed, with the right outcome required |
| The scenario of `known_b59_transfers_wait_...` must now keep every promise, in a test of its own. The expected failure has processors 80 times slower, for 24 | That case is mended, and the bug still shows in a harder one |
| The meter counts checks of transfers with urgent jobs, though they now run in the background | So they keep the account and the bound that they had |
| `no_forged_certificate_is_checked_while_a_shard_waits` is unchanged, but says less | Its clock stands still, and signed messages now have turns by the clock. A new test holds those to a tenth of the time |
| `dead_neighbours_neither_hold_up_nor_crowd_out_the_living` enters its namespace by a function | A second test needs one. Its checks are the same |

A second reader **accepts these.** Both older cases of B59 keep their scenario and seed, and must now come out right. The nine rounds that are no longer counted are those with which every chain begins.
Checks of transfers have the account and the bound that they had. The test of forged certificates had stopped saying how long a shard waits, so
`as_the_clock_runs_a_shard_waits_for_one_forged_certificate_at_most` says that. The old bound of none cannot be kept together with B74's turns.

## Tests that could fail by chance (B70)

| Change | Why |
|---|---|
| The SDK's guard against a hang, `signal` in `test/devnet.ts`, gives its 300 s to each test, and no longer to each file | It is no check of speed. `withdrawals.test.ts` takes 139 s on an idle machine, so each new test brought a sound run nearer to it, and on a busy machine it ended one |
| In `an order is paid once though a node calls it expired, ...`, the node stops lying once it has had the kept transfer paid | One answer that takes 3 s has the client ask about each transfer by itself, and its only node then denied the payment for ever. A delay of 3.5 s hung the old test, and does not hang this one. The attack and the assertions are the same |
| `.ci/run` fixes the seeds of proptest and schemathesis | A rare find must not refuse a change that has nothing to do with it. The cases are as many, and by hand they are random as before |

## Pruned bodies in an older store (B16)

`known_b16` is now `so_does_a_store_from_an_earlier_release`. It has the same workload and the bound of a new store, and also reopens the store and counts what is kept.
A second reader finds it **stricter.**

## Catching up by work (B52, B57)

| Test | Change | Why |
|---|---|---|
| `known_b52_a_needed_validator_executes_every_block_that_it_missed` | Is now `a_needed_validator_does_not_execute_every_block_that_it_missed`, and must keep every promise. It misses the same 15,000 transfers in 100 s, for 300 s | Its slow processors stood in for a heavy load, but they also made 300 certificates take 17 s, which is B58 and has its own test. As it was, it now takes 21 to 23 s, for 67 s. As it is, the old code takes 40 to 44 s |
| `known_b57_a_snapshot_that_is_nearly_whole_and_still_coming_is_thrown_away` | Is now `a_snapshot_that_is_nearly_whole_and_still_coming_is_finished` | The bug is mended |
| `scenarios/outages/far-behind-needed` and `-lossy` | None, but nobody in them takes a snapshot any more | So `far-behind-busy` is new, in which they must |

A second reader finds B57's **stricter:** the pages come as they did, and the snapshot must be finished. **The other two are weaker.** B52's reproducer passes only with a new workload, though that does fail on the old code,
and it gains three seeds and a validator that is needed after it has returned. Nothing in `far-behind-busy` requires its snapshot, and none of the three fetches one under loss.

## The stories of old disks, under the keep vote (B2)

| Change | Why |
|---|---|
| `old_disk`, in its three forms, waits until its victim keeps the block, and no longer until it votes to finalize. Meanwhile the others hear keep votes and their certificates, where they heard nothing | By S9 nobody locks alone on a justify certificate, and nobody votes for a block until its parent is held. As an image it still shows conflicting votes at aa2c5ed |
| It then plays a second fault: the victim alone gets the keep certificate, votes to finalize, and forgets that | That is the only way left to forget a lock that nobody else has. The story says so if anyone else locked |
| `old_disk.py init` pauses its victim a second before the first block is due, and no longer as soon as all have resumed | A new chain first skips nine rounds, which needs the victim |
| `unfinalized` and `long_stretch` also require that blocks were justified | Lost keep votes would stop finality too, and make no stretch |

A second reader finds the stories of `blackbox/stress` **as strict, or stricter.** The first fault cannot be made as it was. The second is its heir, with the same restarts, witness and limits after it, and a fault that misses fails the run.
No run is recorded in which the second shows a conflict with a rule taken out, so only the scripts of `restarts` show that. **`old_disk.py` is weaker, and forced:** its victim now forgets a vote and a certificate, and no lock.

## The keep vote and sitting out (B2, B41), read by someone else

| Change | Why | Verdict |
|---|---|---|
| `known_b02` of `no_case_left.rs` is part of `an_old_disk_signs_no_conflict_in_any_form`, and `left_open.rs` is folded into that | The case is closed | Each of the seven scripts still makes its fault, and ends in a conflict once some clause is out. The half in which the answers come late had been dropped, and is back. Two scripts now restart the victim once more |
| The `World` of `restarts` casts keep votes, and its honest peers name no head below theirs. The scripts have two liars of twelve, for three | S9 binds honest peers, and an image counts among the faults | Sound, but it took the peers' half of S9 on trust. Real peers now answer in four tests, and two of those found faults ([B2](B02-one-old-disk.md)) |
| The random attack puts old disks back in stalls too, with one liar fewer. One seed in four keeps the old mix where n is a multiple of 3 | The same | Stricter |
| The first `known_b41` of `lost_locks.rs` requires that the chain goes on, within five slots for five minutes. The failing uplink lets through the keep vote for the block before | Nobody would otherwise vote in that round | Stricter. It still requires that one validator alone has the certificate, and fails if the finalize vote does not wait |
| `forks`' `start` and `private_fork.rs` gave their validators a mirror | A start with none needed two thirds of others | Both are as they were again, since it now needs a bare quorum |
| The validator's unit tests start with a mirror, and two show it a keep certificate | They are about resuming in the round that it finds | As strict. A new one has no mirror |
| `known_b02_init_under_an_early_clock_...` has lost its prefix, and asserts what it did | A blank record is as an image, which is now safe under a third | It shows no safety by itself. `a_one_way_cut_and_a_disk_of_the_first_moments` does, and now plays an image |
| `lab/tests/old_disks.rs` plays images too, and has no `known_b02`. The story of a third keeps its two forms | The case is closed | Stricter |
| `check/starts.rs` holds an image's marks to cover its earlier lives, while images and liars are fewer than two quorums share | The promise is wider | Stricter. It excuses nothing new |
| Transcripts: a keep vote has its certificate at once unless the validator `keeps alone`, and it has a mirror unless it `has no mirror` | So that each still shows one rule | The changed lines follow from the rules: the call comes before the finalize vote, a collector announces `held`, only collectors and helpers announce, and a leader that will not lead tells everyone |

Each clause was then taken out in turn. The five in bold failed no test of the rules, the signer's old disks or the replica's starts until those named were added.

| Taken out | What fails |
|---|---|
| The finalize vote's wait for `held` | The scripts, `lost_locks`, a transcript, a unit test |
| **The justify vote's wait** | `s09_keeping`. The wait of the finalize vote before it had hidden it |
| Sitting out, or its bar on sources below the head | The scripts, a transcript, a unit test |
| Its last round | A transcript, a unit test |
| One answer of the stalled quorum | The scripts, a unit test |
| A resumer's wait for a block that is being executed | `l12_the_round_found`, which has that case now. Two scripts of `left_open.rs` had shown it, and under S9 they pass without it |
| The floor in the mirror | The scripts, a unit test, `random_stalls_with_images_...` |
| The mirror's marks in a resumer's floor, or the noted keep vote in `has_store` | Transcripts |
| The keep vote in an answer's head | A transcript, `a_peer_that_has_lost_the_block_of_its_keep_vote` |
| **Noting a keep vote, showing it to the rules, exporting it, or keeping it when a record is raised** | `a_peer_that_has_lost_the_block_of_its_keep_vote` |
| Holding a certificate's source, and not its target, when it comes or at a start | `lost_locks` |

## After the fourth run of the promises

| Change | Why |
|---|---|
| The nemesis no longer picks the archive for a long absence. It draws as before, and leaves that name out | The story was wrong: every other node pruned what the archive missed, so nobody had those bodies. `late_archive` and `archives` keep an archive away |
| `clocks_were_wrong` adds the jump that a node says it distrusts to the time that it gives | Since B40 that time leaves the jump out. The check only shows that the fault took hold, and run 4's record passes it |
| `deposits_are_credited_once` adds up the payments that have one tag | An order of the queue may pay the feed's wallet under a deposit's tag. The books rightly had the sum, and the check had the last |
| `lost_block` slows the disks only in a round that a voter leads | If the witness led it, the voters could enter no other, and no block was lost |
| `old_disk` drops keep certificates once a quorum has voted for the block, and not at the first vote | It could drop that of the block's parent, and then the block was never justified |
| `old_disk.py` says so if its `init` came after the genesis | Those validators have no record, and the chain cannot start |

A second reader finds **the first weaker.** The story was wrong: P66 lets an archive pass over what all its sources have pruned, and the check allowed no gap. But it was changed after seed 4103 failed, by removing the fault.
That also removes the absences that its peers' bodies did outlast. `late_archive` has a chain that stands still, and `archives` has another archive to fetch from. Neither has random faults.
A replacement as strict would keep the absence, and either add a second archive or excuse only heights that no node had. A long burst of kills and pauses can still keep the archive away, and fail for the old reason.

The rest are **as strict.** A deposit that is credited twice still differs from the sum. `lost_block` and `old_disk` only aim better, and must still take hold. `clocks_were_wrong` allows half a second more, and judges no promise,
but it now passes when the jump was distrusted, and so never reached the rules.

## The clients' tests (B17, B22, B36, B70), read by someone else

| Change | Verdict |
|---|---|
| The test of kills, in `kills.test.ts` | **It had become weaker.** A process's first transfer now goes alone, so an outage made few orders be signed again: two runs sent 92 and 133 transfers, for about 150 before. The first transfer with every eighth nonce is now lost too, and runs sent 170 and 190 for 84 orders. The kills and the assertions are as they were |
| "an order is paid once though a node calls it expired..." | As strict. The kept transfer is still handed in only after another was signed, and must be the one that is reported. No client can get past an only node that denies a payment for ever |
| "known B17: without recover...", the order of 1, `recover` after one restore in five, 30 wallets | Stricter, or the same. On a busy machine the two that need a transfer signed ahead can pass without one |
| The guard against a hang is for each test | Sound. It asserts nothing, and a hang still fails the run after 300 s |
| Fixed seeds in `.ci/run` | The same cases in number, and the same checks. But CI no longer searches, since each run has the same ones. Only runs by hand find new ones |
| The two `known_b36` tests | Stricter. The new one fails if proofs are sent whole, or a run is fetched or checked again. It has 4 validators for 1,200, which changes only a header's size |
| `long_proofs_are_not_hoarded`, `json_that_would_grow_...` | As strict, and stricter. Three long proofs are still verified, and one is kept |
| `signAhead` in `restore.test.ts` takes a step to run at the backup | For a new test. The older ones give none |

Another reader finds the test of kills, with its lost transfers, **at least as strict as before it moved.** The kills, outages, liars and assertions are all there, and the loss only adds a fault. It ends when that transfer expires, so it cannot hang the test.
How many orders are signed again is printed and not required, as before.

## What the keep vote and the hurry cost (B2, B53, B56)

Each change was read by someone who did not make it. Figures are from the tests' own scenarios and seeds, at aa2c5ed and with the keep vote.

| Change | Why | Verdict |
|---|---|---|
| A healthy slot may cost each validator 112 deliveries, for 80 | Four rounds each have a keep vote to four collectors, and four copies of its certificate: 32 | Only that price, and as tight. It cost 79.0 and costs 110.0, so the margin was 1.2% and is 1.8% |
| On shared links a block may take 1,500 ms from its proposal, for 1,000 | Two more hops | Nearly as tight: the slowest took 979 ms and takes 1,435. The median rose by 194 ms, which is two hops on `world`. The slowest rose by 456 ms. Queues on the full links would explain that, but it was not traced |
| `very_slow_leaders_do_not_wait_...` does not count the first nine rounds | A new chain has no mirrors, and skips them out | As strict for every later round. Its backlog builds up only afterwards |
| `known_b53` and `known_b56` are ordinary tests | The bugs are mended | The same scenarios and seeds, and the limits are the promised ones. On links of 500, 700, 800, 1,000 and 1,400 ms the slowest block took at most 7.9 s |
| A ping may go to 56 peers before it counts as a broadcast, for 48 | The sample of 40, and the leaders of a skip-out and of the run after it | Right: that is the most that L10 gives. It spares only pings to between 49 and 56 |
| The meter counts votes in a hurry apart, up to 16 to everyone for each validator and slot | L13 | **It was weaker in two ways, both put right.** It excused every vote to a colluder, asked for or not, and now does so only for one that has asked that node. And it takes a validator's word that it is in a hurry, so a chain that always hurried would have passed. Two new tests in `links.rs` say when votes may go to everyone, and one of the meter's shows that each bound bites |

`sabotage`, `hide_certificates`, `withhold` and `spoil_shares` now use the new messages, and `snare` draws the new tactics after the old ones. So every seed keeps its scenario, and meets colluders who do more.

## Catching up (B10, B16, B37, B52, B57), read by someone else

| Change | Verdict |
|---|---|
| `pieces_that_are_false_or_never_come_are_fetched_elsewhere` has a `snapshot_gap_blocks` of 280, for 400 | As strict. The test failed because its second validator no longer needed a snapshot, and no promise was broken. On seed 0 the two returned at heights 289 and 484 before the keep vote, and do at 229 and 394 now, which is a fifth fewer. 280 lies between them as 400 did: the first still goes by blocks, and the second must take a snapshot |
| `known_b10` and `known_b16` became ordinary tests | Stricter, with the same scenarios |
| `History::add`, and the storm's third kind of run | As strict. The storm now looks at each body, and not only at where the history starts |
| `known_b37` became `b37_the_work_for_each_block_...` | Stricter: either outcome passed before. It runs only a follower, so it counts nothing that only a validator does |
| `known_b52` became `a_needed_validator_does_not_execute_every_block_that_it_missed`, with 100 s missed for 300 s | Sound, since the old code fails it too. It is easier than the old scenario, which is still late, by the certificates that `known_b58` has |
| `known_b57` became `a_snapshot_that_is_nearly_whole_and_still_coming_is_finished` | Stricter, with the same trickle |

## The models and planted bugs, under the keep vote

Someone who made none of these changes read them, and ran nothing.

| Change | Why | Verdict |
|---|---|---|
| `Progress` after a Byzantine past checks `IsFinalAtRest`, and no longer `FinalityResumes`. The temporal property is kept from the genesis | Keep votes add states | **Weaker.** The two agree only if no run goes round in a circle, which TLC no longer checks there. The scopes are the same |
| Its variants with no promise and no wait must violate `NobodyIsBarred` | That is found sooner | **A little weaker.** The honest are a bare quorum, so a barred one costs the round, but that step is argued. The sound scopes gain the invariant, and the second variant no longer needs `--large` |
| Its lost block has one leader for the past, and either only with `--large` | More states | **Weaker** on under 16 cores, where CI leaves `--large` out. Its broken variant keeps both leaders, so the two no longer share a scope |
| It assumes that a repeated keep vote is answered, and a Byzantine leader's block comes only once its parent is held | S9 | Sound. The first has a broken variant. A block that waited would be voted on at that same point |
| `Split` takes every round as held | Its liars make a quorum with either honest validator | As strict. That only permits more votes, and the fork must still be reached |
| `Restarts` has old disks among 4 and 7, for 3 and 6. `Holding` has no scope of 6 | A resumer hears a bare quorum, so its own old disk counts among the faults | **Weaker at exactly a third,** where an offence is now expected. **Stricter below it:** no case is excused, and later votes reach past the rounds that are sat out |
| `Restarts` has lost three broken variants and the case that was left, and has four new ones | Sitting out covers what they showed | As strict. But two of those rules still apply with a mirror, and a record that is shown to be behind still counts as none. No model now shows a need for them |
| `Timed` gives a sixth slot to a reboot at once on slow links, and must find such a run late | B79 | **Weaker.** The excuse is as narrow as it can be, and is an expected failure. But at aa2c5ed a restart stood for a reboot too, and had five slots. The older plans keep their five, with a mirror |
| `Upstreams` has a clock that may be wrong, lets all upstreams lie, and has 4 rounds for 5 | B19 | Stricter, but for that round. What it excuses was outside the old model, and must be found |
| `Answering`, `Keeping`, `Refusals`, and the plans of `behaviours` | The new fields | They only gain cases |
| Planted: the good block that is distrusted is of round 12, for 3 | A new chain skips nine | As strict |
| Planted: quorums that need not meet have `halved.json`, for `partitioned.json` | Each half must make blocks of its own | As strict. The bug and the rule that must name it are the same |
| Planted: L2, L6, L7 and L8 quote new code, and nine bugs are new | The lines moved | As strict. Those of L6 and L7 now touch only helpers, and so are no easier to catch |

## The rest since aa2c5ed

These were not listed when they were made. The same reader read them, and ran nothing. All that was found weaker is in [one table](#a-fifth-reading-of-all-that-changed-since-4ad34a8).

| Change | Verdict |
|---|---|
| The twelve runs of `known_b54` must now be in time, and it has five new ones. `known_b55` is an ordinary test | Stricter. Both only printed |
| The seed of `known_b60` must now keep every promise, and it has a new one | Stricter |
| `known_b19` has a slow clock | Stricter. Its old case must now be doubted, in `old_blocks_are_not_believed_...` |
| The black box's clients fetch the descendants that a proof leaves out | As strict. The whole proof is still verified. A page that does not come counts as no answer |
| `any_call.py` fails if a node ends with no fault | Stricter |
| Schemathesis picks its real transfers by a seeded coin | The same half |
| `planted` moved from `.ci/run` into `cargo xtask test --large` | It runs when it did |
| Four more entries of `xtask/refind.toml` quote new code | By reading, the same faults |
| The CLI's `Shell`, the node's `Stage`, the vectors, and the unit tests of `chain`, `evidence` and `sync` | New types, logs and cases. No expectation is changed |

## Clocks that are believed sooner (B76, B84)

| Change | Why |
|---|---|
| `known_b76` and `known_b84` are ordinary tests | Both are mended. B76's has no clients, since the lab's sign by the true time, and a block of the next day rightly expires those. A second test, 30 s ahead, has them |
| `neither_a_pause_nor_earlier_errors_count_towards_a_lead`, in `reckoning.rs`, has errors of 1,000 s, for 50,000 | A day's jump is now believed after 1,452 s. As before, each error is over half of that wait, so the two would be believed if they added up |
## Old rivals, and the bridge's tests on a starved machine (B95)

| Test | Change | Why |
|---|---|---|
| `failures_are_proved_only_once_they_are_certain` | An old rival that is not named, or is named wrongly, must be proved, and be the true one. It had to be `unprovable` | That was [B95](B95-an-old-rival.md) |
| `a_rival_that_is_not_named_is_found_for_sixteen_slots_...` | Now `b95_...`: the 17th slot must give a proof too | The same |
| `bridge/test/devnet.test.ts` | Each wait has 300 s, which the whole file had | The bound is only against hanging, and had become a test of speed |
| The same: the relayer that is killed, and the two branches' feeds | They start at the last final block before their deposits, and not at the genesis | The chain grew with the clock, faster than a starved feed could check it. With one core shared with seven busy loops, two of the three tests failed before, and none after. Every assertion is as it was. `relay.test.ts` now checks that a relayer with no file starts at the genesis, and carries its deposits |
| `bridge/test/watch.test.ts`, `impatient` | A node has an hour for an answer, for 10 s | None of these nodes hangs, and B93's test counts the archive's rounds |
| `a_final_block_must_bear_out_half_of_a_lead`, there too, has lost the case of a stored block | That rule was B88, and is gone. The other three cases are as they were |

## After the fifth run of the promises

| Change | Why |
|---|---|
| `feed_streams_keep_up` counts from the end of a hole, once the node has told its client of one | The client asks again from there, and the check still counted from its last block. A hole excuses no block that was yet to be final, and a new forgery shows that. Run 5's record passes it |
| `deposits_are_credited_once` expects no credit for a transfer from the address to itself | [The guide](../docs/use/exchanges.md) says so. To credit one is now a breach, and each story of the feed makes one on purpose |
| In `long_stretch` the feed has a core of its own, beside the two that all shared | The story was wrong. Its chain makes nine blocks a second, and the feed verifies 13 with a whole core. At fa403f5 it was 267 blocks behind, had run for 61 s, and had waited 99 s for a processor. With its own core it was in time. The load, the faults and the 60 s are the same, and a late verdict now quotes both times |
| `old_disk` aims at a block that follows no skip | Since the entry vote, such a block got too few votes through the sieve, and the fault did not take hold. It must still take hold |
| What a node with a movable clock traces is dated when it is read, up to 50 ms later | Its own date is by that clock. So a clock that was behind made a chain that ran seem to have stopped |
## A start that leaps over a stretch (B37)

| Change | Why |
|---|---|
| `known_b37_a_start_executes_...` is `b37_a_start_executes_only_the_newest_...`. A new `known_b37` has the part that is left | That part is mended |
| `blocks_that_are_justified_and_not_final_leave_memory_...` expects a leap and six executions after a restart, and the head at the hundredth block | It expected all 100 to be executed, which was the bug. It still requires that all are kept, that few are in memory, and that all are reported |
## Challenges (B19, B28)

| Test | Change | Why |
|---|---|---|
| `known_b19`, `known_b28` | Ordinary tests, which demand the opposite in the same scenario | The bugs are mended |
| `sync/upstreams.rs` | The three doubts that it named are one, `Unmet`. Each case that had to be doubted for a stale upstream still is | There is one rule now |
| The same: a wrong clock with an upstream that is well | It must answer, where it had to wait. The test of a clock that is set little by little is gone, since no clock is read | That wait was the old fix's cost |
| `sync`'s `History`; `away_since` and two tests in `sync/checkpoint.rs` | Each block has a stamp, and the follower draws the challenge that the block made after its start meets. Durations and assertions are the same | A follower needs that to answer |
| The storm | The block that is added for a follower in doubt is stamped. Every follower now needs it, unless it has answered | The same |
| `blocks_from_a_nodes_future_do_not_make_it_ready` | Its last block is a replay, over five slots after the last challenge that was met. Its assertions are the same | A node that has just met a challenge is current, whatever its clock shows |
| The model `Upstreams` | It has no clock, and `NeverFromThePast` excuses nothing. Each of its three rules has a check that must fail | Stricter |
| The lab's own reading of a body | It passes over a whole stamp at the start | The format has one. Anywhere else, or cut short, it is still a violation |
| `ready_with_a_slow_clock.py` | The follower must be ready before it loses its upstream | Stricter. One with such a clock was never ready, so the script showed nothing |
| `xtask operate` | Its made-up releases go from wire version 3 to 4 | The wire has version 3 |
| `bounds.rs` | A request may hold 64 challenges, for the 32 of its first day | A node waits 16 slots for one. The bound is still tested on both sides |

**Read by someone who did not write them.** The old expectations that changed were those of the clock's rule, which is gone, and no case that had to be doubted or refused is now let through.
`blocks_from_a_nodes_future_do_not_make_it_ready` no longer covers a node that has just met a challenge, and rightly so. `History` had no empty block before either, and the storm and the lab still fetch bodies with no stamp.
Two things were put right. The storm's followers can now answer only after the storm, and nothing checked that they did not do so sooner: that is now asserted.
`b97_status_does_not_call_a_node_well_...` left `since_current_ms` as a starting node gave it, so it could fail on a busy machine: it now sets that too.

**Those two, read by a third.** Both are as strict as before, or stricter. The storm's assertion is only added, and is made at every step of every life. Only the block after the storm has the stamp, so a follower that answers below it fails.
`b97_status_...` has the same two cases and exit codes, and they still differ only in `/health`. The new field is the last one that `is_finalizing` reads and that the test had left to chance.

## The withdrawal queue's seals (B17)

The queue now pays [marks](B17-paid-twice-after-a-restore.md#seals), which use nonces and move nothing.

| Change | Why |
|---|---|
| The two "known B17" tests are ordinary ones | The bug is mended. The first only printed, and now asserts |
| `paidBy`, and `orders_are_paid_once` of the black box, leave out tagged transfers of 0 from the wallet to itself | They pay nobody. Every other transfer still counts |
| Nodes that hold back or race a transfer let marks pass (`paymentGate`) | The fault must still meet the order's transfer. "no node passes its transfers on" and `kills.test.ts` still hold back seals too |
| Five checks that a payment has nonce 0 or 1 compare it with the chain, an earlier receipt or the stranger's nonce, or are gone. `FIRST_SIGNED_ENTRY` is 5, for 2 | A seal comes first, and how many depends on the machine's speed |
| Tests that restore a journal skip the lost marks (`skipAll`), and hand in lost transfers without waiting for a failure proof. They read the outcome from the feed | The guide says so. Without it they would pass by being blocked |
| In two of them the lost transfer has two orders before it, for one | Otherwise the new seal would push the order onto its old nonce, and they would pass by luck |
| With a slow clock and a first node that lags, `cancel` must be false, and not just agree with the chain | Its journal lacks a paid seal, so there is no proof |
| The two tests of `recover`'s wait sign the transfer in flight by hand, as an older SDK did | This SDK's need no `recover` |
| The drill has one to three payers, of which some outlive each restore, and compares all answers for an order. 40% of its lives end at a random time, for 20% | Stricter. Its operator may name an equal order twice, since `pay` may not have reported yet. The audit at the end is the same |
| The black box's payer takes `Cancelled` from `pay` for a refund, as the guide says | A cancellation now outlives a process that is killed during it, and `sdk_queue` kept two such orders open. Stricter: each must never be paid |
| Timeouts that only keep a test from hanging are 300 s, for 10 to 60 s | A starved machine reached them |

## The entry vote

[Entry 85](85-the-entry-vote.md) has the rules that changed.

| Test | Change | Why |
|---|---|---|
| `known_b54`, `known_b80` and `known_b83`, in `lab/tests/lateness.rs` | Ordinary tests, with the same faults and seeds. Every run must be in time | Mended |
| `validators_that_disagree_on_where_a_skip_out_ends_come_to_agree`, and B82's test in `rounds.rs` | Renamed. The second has lost its tactic `pleas`, as have one test in `links.rs` and `sabotage` | No message asks for a skip-out any more. Colluders now cast entry votes in their own rounds, and `mutate` and `spoil` forge them |
| `replica/tests/restarts` | A proposal after a skip comes with an entry certificate, or at random without | Otherwise the victim would vote for none, and the scripts would pass for nothing |
| Two tests of starting, in `validator/tests` | The floors are the new ones | A resumer may finalize the last round, and with no mirror votes after one round |
| `transfers_go_to_the_leaders_of_the_first_rounds_whose_blocks_are_unseen` | A starter's own round does not count as one of the two | It will not lead it. That used to take a probe to notice |
| The transcripts | `l09_skipping_out` is gone. `l03_slow_links` shows a block that passes over the late certificate. `l09_*`, `l10_looking_ahead` and `l11_longer_rounds` let 0.2 s pass where they jumped over eight rounds at once. `l13_hurrying` freezes for 1.5 s, for 1 s, and has a host that is always a little late | The rules. One pause of up to a second may now be followed by a hurry |
| `a_vote_that_was_recorded_and_not_sent_costs_under_five_slots`, at fa403f5 | It counts every gap after the restart, and not only the first | Stricter. A vote that had left could make one block final at once |

**Second reader.** Each change follows from the rules, and no limit, seed or fault of an older test is loosened, but for the two that the table admits: B82's test can no longer make its fault, and a pause of up to a second no longer bars a hurry.
The table leaves out these, which are as strict: the transcripts `l06_*`, `l07_leader_and_skips`, `l09_runs`, `l10_answering`, `l12_*`, `l13_short_rounds` and `s09_holding` expect the new votes, floors and timers, and `known_b41` is an ordinary test.
The random test of restarts draws once more in some steps, so its seeds play other runs. `l12_the_round_found` now expects a finalize vote that it used to forbid, which is safe since a mirror has every vote, and with none the floor bars it.

Rules were taken out one at a time. Without S10 in L4, without the note of an entry vote, and without sitting out, a test of whole replicas in `restarts` fails. Without the bar on proposals only a transcript did.
So `a_run_of_skips_up_to_the_victims_own_round` is new, and fails if that bar is one round shorter.

## Catching up again (B52, B58, B59, B60)

| Change | Why |
|---|---|
| `a_needed_validator_that_missed_five_minutes_...` has the workload and seed that `known_b52` had at aa2c5ed, and must be in time | It restores what `a_needed_validator_does_not_execute_...` had left. That one is unchanged |
| `far-behind-busy` expects `snapshot_taken`, and `far-behind-busy-lossy` is the same with loss | They restore the snapshots that nobody takes in `far-behind-needed` and `-lossy`. The second is late, as the one that it replaces was |
| The nemesis keeps the archive away for long again. `nemesis_quick` has a second archive as the first one's last upstream, which no fault touches | The draws are those of before, and the check still allows that archive no gap |
| `keeps_what_it_says` lets an archive that is a validator have a `history_start` above 1, if it is 1 again within 60 s | It may now take the last state. A follower is allowed nothing new |
| `far_behind_archived` takes `keep_bodies` out of the archive's config, and waits for its bodies | It could not start with both, and the story ended while it was going back |
| `known_b52` is an ordinary test of when an archive takes the last state | The bug is mended |
| The seed of `known_b60` must keep every promise. The new `known_b60` is a test of the inbox, with the same bound | That seed is mended, and a longer backlog is not |
| The test of `Speed` expects 250 kB and less before any block is timed, for no bound | That was the bug |
| `restore.test.ts` checks no certificate's signature in its own process, and calls `cancel` up to five times where it may be true | With five chains on two cores, nine of its tests ran out of time or of proofs. Its nodes only replay and withhold, and `liars.test.ts` has those that forge. More calls give a wrong `true` more chances |
| Timeouts that only keep a test from hanging are 300 s, for 10 to 60 s, and 900 s on a running chain, for 300 | They measure nothing, and a starved machine can reach them |

A second reader, who made none of those changes, gives these verdicts on all but the last two. The tests' differences since fa403f5 show no change by these fixes that is not listed. Three rows had left
[the table of what is weaker](#a-fifth-reading-of-all-that-changed-since-4ad34a8), and they come first.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The five minutes of `known_b52` | No | Yes, and its row is rightly gone. The scenario and seed are those of aa2c5ed, and it must keep every promise and take a snapshot. It takes 17.6 s of 20 |
| The snapshots of `far-behind-busy` and `-busy-lossy` | No | Yes, and that row too. They have 20 times the load of those that they stand in for. The second is late, and is marked so. CI runs neither |
| The nemesis | The story before last was: nobody had the bodies | Yes, by reading, and that row too. The fault and the draws are back, and the check is unchanged. The archive now never meets a body that nobody has, which `sync/passed.rs` tests |
| `keeps_what_it_says`, and the wait in `far_behind_archived` | **No.** The check had failed for a real fault, [B114](B114-an-archive-that-voted-first.md) | **No.** Both are back as they were. To take `keep_bodies` out of the config was right |
| `known_b52` | No | It is back, since that fix was undone. The two tests of that fix are gone with it, and B114's test requires every body in a harder case |
| `known_b60` | No | Stricter: the seed must pass. A second `known_b60` now shows what the fix costs shards |
| `Speed` | Yes, it expected the bug | Yes. It is still exact |

## The entry vote: models

| Check | Change | Why |
|---|---|---|
| `Holding`, `Restarts` | The floor is the new one, and a justify vote waits for S10. "Skipping out a round less" gives way to sitting out a round less, and leading a round sooner. `Restarts` shows a starter the justify certificates of those who answer | The rules changed. New broken variants: no S10, one entry vote fewer, an entry vote before the sync, leading within the run, and rejoining with too low a lock |
| `Timed`: the sixth slot of every quick reboot on slow links | Only one such plan has it. `known B79` now runs that one | Stricter. Its old plan is in time. Outside the checked scopes, draw 1323 at 7,400 ms took up to 22.1 s |
| `Timed`: "no skipping out" | Gives way to "no entry votes" | Its subject is gone. No plan that was tried is late if pongs decline no rounds, so only planted bugs cover that |
| `Timed`: "more restarts with no mirror" | Keeps only its quick links | Its slow plans are among the reboots that the larger scopes now have. A reboot of all three is new |
| `Progress`: "after its round, with a restart" | Leaves S10's wait out, so it checks what it did before | It is the longest check, and the wait adds over a third to the states. The other scopes have it |
| `Progress`, with no mirror | One that does not lead the last round may restart in any round before it | Stricter: it sits out only one |
| Replay's "a question says whether the rules may sit out", and its false trace | Removed | A question no longer says so. Three conditions of S10 are new |
| Planted: "no rest between skip-outs" | Removed | Its subject is gone. Ten are new, for S10, `leads_from`, the shorter timer and wariness |
| Planted: "sitting out only the round that it finds" | Gives way to voting in the round that the answers show, and leading within the run | Half of it is now the rule |

**Second reader,** by the diff since fa403f5, and without running TLC. No invariant is weakened, and no scope of a safety check is smaller. Every plan that `Timed` had is still run, and only one keeps its sixth slot.
Each removed variant, condition and planted bug has lost its subject or has a successor. The gaps that the table admits are real: a Byzantine leader, a restart and S10 meet in `Progress` only on random walks, and the late draw 1323 at 7,400 ms is in no check.
The table leaves out two things that allow more. Replay lets a node stop while it owes an entry vote, as it did for a keep vote, which is right since both are first written to the record.
`Cluster` shows a Byzantine leader's block only together with its round's entry certificate, and forgets that afterwards. So only honest blocks wait for one there, as its header and comments say.
It also leaves out these, which are stricter: `ComesToRest`, the scopes of 6 and 9 validators, a second finalize vote for one round in `Holding`, and a finer `View` in `Restarts`.

## A second reading for B37, B52, B76, B84, B86 and B88

By someone who did not write those fixes, against fa403f5.

| Change | Verdict |
|---|---|
| `known_b37`, and `blocks_that_are_justified_and_not_final_leave_memory_...` | As strict. Both old ones demanded the bug. The second now checks the head too, and still all 100 reports |
| Not listed before: `a_replay_ends_in_the_state_...` has lost an `unwrap` | `finish` can no longer fail. It compares the same state |
| `known_b76` | Forced, and as strict: the same faults, then more, and no violation is allowed. It has no clients, so the CLI's test and the one that is 30 s ahead carry that part |
| `known_b84` | Stricter: the same scenario, with every promise checked |
| `neither_a_pause_nor_earlier_errors_...` | The old one was right for the old rule, and the system now promises less: a day's error that lasts 24 minutes is believed. [B84](B84-slow-clocks-that-are-put-right.md) records that cost. The new one tests the same property, and another pins the limit on both sides |
| `a_final_block_must_bear_out_half_of_a_lead` | The lost case demanded B88. The situation that it stood for has a simulation of its own |
| `known_b52`, and `keeps_what_it_says` | The second had become weaker: it let an archive have a hole for a minute whether or not the chain waited. Both are as they were at fa403f5 again, since [B114](B114-an-archive-that-voted-first.md) |
| `a_read_of_a_journal_that_fails_...` | Too weak: it never let fjall's worker get ahead, and had one sealed journal at most. It now has both ([B105](B105-a-cut-journal-before-a-sealed-one.md)) |
| `both_ways_to_pay_work_on_a_chain_that_is_a_day_ahead` | It could fail on a busy machine, if a proof took over 4 s. `tessel send` now waits 45 s more. It also checks the status ([B107](B107-nobody-is-told-of-a-chain-ahead.md)) |
| `b37_a_needed_starter_votes_...` | Its steps became functions that another test shares. Nothing else has changed |
## A second reading of the changes for B17's seals, and for B91 to B98

By a reader who wrote none of them, against fa403f5. It covers `sdk/test`, the bridge's tests, the API's and the black box's payer.

| Change | Was the old one wrong? | As strict? |
|---|---|---|
| `paidBy` and `orders_are_paid_once` leave out marks, and exact nonces are no longer checked | Yes: a seal uses a nonce | **Weaker,** since nothing counted the marks, and a queue could have wasted any number of fees. A new test in `withdrawals.test.ts` counts them. Each payment is still compared with the feed |
| The black box's payer takes `Cancelled` for a refund | Yes: a cancellation outlives its process | **Weaker,** since a queue could have closed any order so. Now only an order that it was asked to cancel may end so, there and in the drill, and a forgery shows it |
| `FIRST_SIGNED_ENTRY` is 5 | Yes | **Weaker** on a busy machine, where that entry can be the seal's. The test now waits for the order's own transfer |
| `restore.test.ts` asks `cancel` up to five times | Yes: it may be false for want of a proof | Yes, but five could be too few. It now asks until the answer is true, or the feed shows the order paid |
| `restore.test.ts` checks no certificates | No | Yes. No node there forges one, the drill's payers check them, and so do the other files |
| The tests of `recover` sign an older SDK's transfer by hand | Yes | Yes, but it counted from the clock, which a late block can be behind. It now counts from a final block, as that SDK did. They missed [B111](B111-recover-cut-short.md) |
| Lost marks are skipped, lost transfers are handed in without a failure proof, and gates let seals pass | Yes | Yes. The outcome is read from the feed |
| Longer timeouts, in the SDK and the bridge. One is 900 s, which was not listed | They tested the machine | Yes. Where a test tells a short wait from a timeout, that timeout is still an hour |
| The bridge's feeds start at a recent block | The same | Yes, with the new test of a relayer that has no file |
| Old rivals must be proved (B95) | Yes | **Weaker** in one point: no test had a wrongly named rival refused. `a_rival_that_the_index_of_nonces_lacks_...` now does |

`sentBy` now reads the honest nodes' blocks without checking their signatures: on starved cores it fell up to two minutes behind. `chain.test.ts` still checks a feed whole.
That reader also replaced `known_b91_...` by `b91_no_end_is_forgotten_...`, whose first case is the same and must now end in evidence.

## Leaders in reach (B115)

| Change | Why |
|---|---|
| `transfers_go_to_the_leaders_of_the_first_rounds_whose_blocks_are_unseen` makes two calls for one. B108's test shares its scenario with B115's | The expectations, faults and seed are the same |

## A short proof that was abridged

| Test | Change | Why |
|---|---|---|
| `a_stretch_is_searched_once_in_whichever_order_its_blocks_are_asked_for` | A proof may have 40 descendants, for 8, and each one's are counted. The bound on reads is as it was | With 8 it could not show [B99](B99-a-short-proof-that-is-abridged.md). |

## What had no second reading since fa403f5

By a second reader who made none of these changes, from the differences, and without running the tests. Those marked * had no entry.

| Change | As strict? |
|---|---|
| * `Replay.tla` lets a view call an executed block not valid, if its beat is ahead of the clock ([B104](B104-clocks-that-flap.md)) | **Weaker,** and by more than the fix needs. The node does so for two beats after a step ahead, and replay allows it at any time, since a trace does not show the step. A node that never voted for such a block would replay. The simulator's tests of B76 remain |
| `long_stretch` gives the feed a core of its own | The story was wrong: it asked for nine times a real chain's pace on shared cores. Its load, faults and limits are the same. It now says nothing of a feed that is short of processor time |
| `old_disk` aims at a block that follows no skip | **Narrower,** and forced. No check has changed, and a fault that misses still fails the run. But no real process now brings an old disk back over a block that follows a skip, where the entry vote is new. Only `replica/tests/restarts` and the models do |
| `feed_streams_keep_up` after a hole | Yes, and the old one was wrong. It takes the node's word for the hole, which `keeps_what_it_says` checks, and only as far as blocks were final |
| `deposits_are_credited_once`; the dates in the trace of a node whose clock is moved | Yes. The first now has a breach more. In the second, a gap may be wrong by the time between two reads, for the clock's whole error |
| * `far_behind_archived` counts for P9, and misses five minutes, for three. P17 and P76 have checks, where they had none | Stricter. Those two can refute their promises and cannot prove them, as `also.toml` says |
| * `any_call.py` and `faults.c` also fail reads | Stricter, but each older kind gets fewer of the 40 lives |
| The payer's `Cancelled`, as the last reader left it | Yes. An order may end so only if a cancellation was asked for, and must then never be paid |
| `restore.test.ts` asks `cancel` until it is true or the order is paid; it checks no certificates; 900 s | A wrong `true` is caught as before. A needless `false` no longer is, which the guide allows. `withdrawals.test.ts` still needs a `true` at the first call |
| `chain.test.ts` waits for the order's transfer; `signedByOlderSdk`; `sentBy` checks no signatures | Yes. The first aims better, the second's transfer is valid for at least as long, and the third reads only honest nodes |
| The bridge's feeds start at a recent block, and each wait has 300 s | Yes. Every assertion is the same. Carrying deposits from the genesis on is now tested only with a made-up client |
| `b91_no_end_is_forgotten_...`, and `a_rival_that_the_index_of_nonces_lacks_...` | Stricter. Each keeps its old cases |
| `a_stretch_is_searched_once_...` (B99) | Stricter. Its heights, orders and bound on reads are the same, and it still has abridged proofs |
| `a_read_of_a_journal_that_fails_...` (B105) | Stricter. Its two old cases are split and failed as before |
| `b37_a_needed_starter_votes_...`; * the follower of `sync` can hold a job back | Yes. The same steps and limits, and no older test holds one |
| B114's test, for `a_needed_archive_takes_the_last_state_...`; * its archive is away for 240 s, for 225 | Yes. The old one tested a fix that is undone, and the new one allows no violation. The longer absence leaves 15 s less to catch up in |
| `transfers_go_to_the_leaders_...`, and B108's test (B115) | Yes. The same expectations, faults and seed |
| * `known_b54` has new seeds, and must now be late. * `known_b60` has a second case | Stricter. The five old seeds, which could end either way, must be in time |
| * `longest_halt` can leave out a run's start. * `pace.rs` and `no_case_left.rs` have a case more | Yes. The older test leaves out nothing |
| * `Timed` gave two more plans a sixth slot for a while | Both are mended and have five again |
| * `l09_declined`, and `OnPong` in the spec, for a leader that cannot lead | Yes. The transcript only gains a case, and no invariant or scope has changed |

## Changes for B117 to B153

| Change | Why | A second reader's verdict |
|---|---|---|
| `an_archives_patience_does_not_run_on_the_word_of_fewer_than_a_third` has the chain move during its 150 slots | It required an archive to wait those out while the chain stood, which is [B130](B130-a-needed-archive-behind-a-pruned-body.md) | As strict. Its denials and limits are the same |
| `a_key_under_a_password_votes_only_with_it` gives the password by a pipe first | [B128](B128-a-key-as-its-own-password.md) | As strict |
| `Answering`'s variant that resumes at once must now pass, and a new one that takes its bar from anyone must fail | Resuming alone no longer sets the bar ([B122](B122-a-lost-store-and-restarted-peers.md)) | Nothing is lost. `Restarts` still fails without that rule |
| The planted bug of one stalled too few quotes the new line | The line changed | The same fault |
| `Replay.tla` excuses a block that is held back only for two beats after a traced step of the clock | It had been weaker than B104 needs, as the table above says | Much stricter. **Still weaker** than before B104: it takes the node's word for the step, and no planted bug covers it |
| `Replay.tla` lets a node go through L12 again at any time | [B137](B137-an-archive-that-passed-over-and-voted.md) | **Weaker:** it asks for no reason. That can cost only votes |
| Two tests of B120 mock `broadcastTransaction`, and B139's moved to `socket.rs` | The code that they called is gone | As strict. B139's now also requires that the patience begins anew |
| `after_an_uplink_fails` also requires four more final blocks | It passed without [B152](B152-locked-on-a-head-that-it-alone-had.md)'s fix | Stricter. The reader made it count from the highest of the three nodes, and gave it to the two tests of rejoining unheard, which also asked for one block only |
| Each trace of `compare` ends with a start on a chain that moves | With the new rules no random input showed the planted bug of rejoining a round too soon | Stricter. Each of the 52 old traces is the start of its new one, and 36 now show that bug |
| `traces` counts a start once, when it checks that the run `leaping` has its leaps | It counted each start's two steps, so two starts and a leap could never pass | The old check was wrong: it asked for three leaps. Each trace has two starts and three roots. With no votes withheld it has two roots, and would fail |
| `traces` also counts an input that has no fields among the kinds that occur | `StartOver` is written as a bare name, so its case could never be met | As strict. It is the only such name, and must still occur. The simulated runs alone have all 44 kinds, so this does not depend on the machine |
| B122's test with rebooted peers became `known_b122`, and that of a skip certificate was deleted | Their fix was undone | **Weaker,** as B122 says. Nothing showed the second case any more, so it is back as a `known_b122`. Both now require that nothing is final until the fourth returns |
| In `so_has_one_that_a_quorum_denies_them_...` two deniers are wiped, where they had been away | It gained a pause of the holders | Its assertions are as strict, but **a case was lost.** That still passes, and is back as `so_has_one_whose_deniers_have_passed_over_bodies` |
| `l12_the_round_found` resumes with source 20, for 22 | B152 | The old line required the bug. It is still exact |
| The bridge's tests sign with a key of their own, and their provider repeats no request for an hour | `transact` signs each offer itself | As strict. No assertion changed |
| The black box gives a founder a record if its `init` came after the genesis | Seven had 10 s between them, and otherwise the chain never started | As strict. No check changed, and `short` does not judge the founding |
| `useless_nodes_delay_one_payment_...` starts anew, up to 20 times, if the real node took 600 ms | The client is then right to leave that node. It failed so in 2 of 24 runs that were frozen at random | **Weaker** at first: a client that left the real node too soon only caused another try. Each payment is now judged for that first, as the reader asked |
| The SDK's test of the same has a clock that moves only while a node is silent | It failed in 3 of 20 such runs | **Weaker** at first: it passed with no patience at all. The third node now answers just in time, as the reader asked, and that fault fails it |
| `outside` takes screenshots only if asked, and starts a Chromium that hangs again | On starved cores it hung for good in 4 of about 60 launches with a screenshot, and in none of 60 without | As strict. Nothing checked the screenshots, and the first page that comes is judged |

## Changes for B154 and later

| Change | Why | A second reader's verdict |
|---|---|---|
| The old case of `known_b137` must now pass, and the test has a new one. Their helper takes the times of the wipes | [B137](B137-an-archive-that-passed-over-and-voted.md) | At least as strict. The old cases keep their times, seed and assertions |
| The replay leaves out a step that a kill cut short, where it left out only an unfinished last line | [B154](B154-a-torn-trace.md) | **Weaker** at first: it left out a short step anywhere. It was changed as the reader asked, and the reader's three false traces are refused again |

## After the ninth run of the promises

Both stories failed in [runs 8 and 9](109-the-promises-run-by-run.md#run-8-traced). Their faults, loads and seeds are the same, and each then held once, with seed 9101.

| Change | Why | A second reader's verdict |
|---|---|---|
| `long_stretch` ends only when its record has every block, and fails if that takes five minutes | It ended with 60% of the blocks unread. Paid orders then seemed unpaid, a second payment could not have been seen, and the feed's books were not compared. No limit on the system has changed, so it is stricter | The old one was wrong, and this is stricter |
| `checkpoints` counts its follower's time from height 768, and allows what the 20 s leave at eight blocks a second, which is 3.4 s. The other nodes must go on meanwhile | The follower cannot serve before that height, so the story measured how fast the host runs slots of 500 ms. In four late runs the follower served within 0.6 s of it. At full pace the limit is the same. **It no longer fails if the chain makes under 6.7 blocks a second,** which nothing promises | The old one was wrong. **Weaker** at first, since a stall during the wait passed. As the reader asked, no gap in that wait may now be over those 3.4 s |
