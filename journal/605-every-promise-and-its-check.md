# 605. Every promise and its check

This was an independent check, by a model that wrote none of the product's code.

**The problem.** Of 313 promises, 122 had no check. None was about lanes, terms, a slow node's status or a wallet's checkpoint. No story ran terms or a remote signer, or sent over 3,000 transfers a second.
Nobody had played the whole black box since lanes came.

## Tying promises to tests

| Option | Verdict |
|---|---|
| More groups of tests, as in `[tests]` | A group passes while any one of its filters matches, so a renamed test drops out unseen. And one failure breaks every promise of its group |
| **Single tests by name** | Each has its own verdict, and one that did not run is a breach. All 155 run in one command |
| A check of those names in CI | It would fail a change that only renames a test. The black box shows that soon enough |
| **Stories with no fault** | For what no test had: timeouts, files' modes, lifetimes, approvals across a restart. They take 100 s together |

Each Rust test was read before it was named. The SDK's and the bridge's suites count as wholes, and in them the test for each promise was read.
Many promises have several clauses, and a test for only some. `leaves` says which are left, and a run prints that beside the verdict.

| | Before | After |
|---|---|---|
| Promises | 313 | 335 |
| With no check | 122 | 11, each with its reason |
| Known to be checked only in part | Not counted | 44 |

The eleven are P156, P163, P171, P262, P279, P282, P284, P286, P290, P294 and P303. P171 and P262 are about data, and most deserve a test.
P145 is no longer true as worded: `send` draws a lifetime from 150 to 450 slots, as its help says.

## What the stories run

Every story has lanes, and but for `orders` and the upgrades begins under rules 9. Only `orders` sends orders.

| New story | What it adds |
|---|---|
| `terms` | Seven vote themselves rules 10, and meet the nemesis |
| `remote_signers` | Four seats behind signers, four takeovers of a needed seat, a lost record, and signers that are killed amid the nemesis. No link is cut, since the relay has one address for a key |
| `fork_of_a_later_epoch` | B654. The validators' keys sign the fork, where the old scripts needed copied disks |
| `fork_of_an_old_chain` | B650, after 3,200 handovers. The feed is shown the proof, and does not find the fork by itself |
| `rush` | 12,000 transfers a second, amid six faults |

`fork_across_seats` already covered B652.

## 12,000 a second

Four validators, 600 wallets of which one sends 30%, and each wallet's transfers scattered over all nodes. The faults come in an order that the seed draws. The story fails unless 10,000 receipts a second come during them.
All runs are of edef8cbb.

| Seed | Clients | Cores | Receipts a second | Breaches |
|---|---|---|---|---|
| 1 | One process, and a second node after 12 s | 4 | 8,232 | `feed_streams_keep_up`, twice. The client was saturated, and its status calls took over a second. Not traced further |
| 2 | Three more processes, and a second node after 3 s | 4, shared with another story | 3,668 | `everything_is_settled`: the backlog took a little over the 90 s |
| 3 | The same | 4 | 6,259 | None |
| 4 | The same | 7, partly shared | **11,295** | **None** |

No run had a wrong answer, a lost receipt or a conflicting vote. In each, at most 1.4 s passed with nothing final once a fault had ended.

- **The first guess was that signing ahead would be enough.** One Python process reads about 12,000 receipts a second, which leaves nothing for a backlog. Forked copies of the crowd send the load now.
- **On four cores the calm takes 72% of them, and the first fault starts an overload that lasts.** Clients send again, nodes say `busy`, and half is paid. That is [B1541](407-terms-and-a-lost-region-among-1200.md) among four. The story now asks for eight cores.
- **One cut-off node of four stops nearly all payments until clients call another:** 100 a second for 6 s in seed 1. Every wallet has a nonce waiting there. Tessel's own clients keep to one node, and the crowd does not.

## The run

It was **not a whole run.** That takes 34,500 core-seconds, and there were four to seven cores for 70 minutes. The program was edef8cbb's and the seed 650944.
Of the 142 earlier stories, 107 were played, the cheapest first. The later ones ran three at a time on three or four cores, which is fewer than they ask for. Of the named tests only two were run, to try the runner.

**No check found a wrong answer, a lost payment or an honest validator's conflicting vote.** These did not pass at once:

| Story | What failed | Cause |
|---|---|---|
| `empty_disks` | Nothing was final for 61 s | [B62](B62-a-third-of-empty-disks.md), which it is written to show |
| `unfinalized` | 86,501 transfers were unsettled after 122 s. Played again with more room, 12,731, all of which were in blocks | [B267](B267-a-backlog-after-a-long-stretch.md). Proofs had 143 descendants, and the client was up to 5 s late |
| `pile_up` | Streams brought nothing for 5 s, 18 times, and 34 waiters heard late | Probably the client, which was 0.5 to 1.6 s late at each turn while it read a block of 26,614 transfers. That is not proved, and it may be [B833](B833-a-feed-that-paused.md) |
| `lost_vote`, `resumed_leader` | They never ended | [The stories](changed-tests/the-black-box-after-lanes.md). Mended, they held with seed 1 |
| `full`, `halt` | A block was called late, and doubled keys exited | [The checks](changed-tests/the-black-box-after-lanes.md). Their records pass the new ones |

Not played: `spent_ration`, `slow_return`, `slow_return_archived`, `queue_on_slow_links`, `long_absence`, `pruned`, `archives`, `failed_read`, `busy_disk`, `api_flood`, `nemesis_small`, `nemesis_slow`, `peak`, `slow_restarts_rebooted`, `slow_restarts_vouched`, `far_behind`, `far_behind_archived`, `backlog`, `starved`, `any_bit`, `unread_rot`, `switched_off`, `full_disk`, the soak, and the 11 that need other releases. Those include most of the heavy loads.

The new stories were played as they were written:

| Story | Seeds that failed, and why | Held |
|---|---|---|
| `terms` | 1: it approved a change that was made already | 2 |
| `remote_signers` | 1: two takeovers stalled for a minute. The standby had an address outside the relay, and at the first the signer was not yet sure of its record. Both were changed at once, so neither is proved to be the cause | 2, with at most 2.1 s of nothing final at a takeover |
| `fork_of_a_later_epoch` | 1: it did not hand the evidence in again when told to | 2, 3 |
| `fork_of_an_old_chain` | 1: four validators aged too slowly. 2: the follower told its upstream. 3: it fell behind twenty handovers a second. 650944, twice: the story read the wrong end of a log, and the crowd did not record a refusal | 650944 |
| `documented_api` | 1: it took a heartbeat for a stream's end, and its bad query for a node's error | 2 |
| `documented_commands` | 1: P145's 150 slots | 2, 3 |
| `documented_changes` | None | 1 |

The two stories of forks were not played on a build with B650 or B654, so they have not been seen to catch those.

## The final code

Another model that wrote none of the code played 146 of the 150 stories once each, with the fresh seed 594810, on a release build of 5d86c5ca's Rust code. That took 21 minutes, on 20 cores and then 32. Each story had the cores that it asks for, though other tests shared the machine for four minutes.
Nothing was changed or played again. The upgrades were from 71f73975. [The verdicts](runs/promises.md) are this run's.

**141 were clean. No check found a wrong answer, a lost payment or an honest validator's conflicting vote.** `rush` had 11,989 receipts a second amid its faults, and at most 1.0 s with nothing final. `unfinalized` and `peak` held.

| Story | What failed | Cause |
|---|---|---|
| `fees` | **B1850, which is new** and breaks P59. In one pair of 143, a transfer was paid and its cancellation, with a tenth more fee, was refused. All seven validators had called both pending, behind a gap in the nonces. Two of them had restarted 3 s before. The answers and the proof of failure were true | Not traced. By reading, a packer dates a replacement back only if it has already seen the cheaper one's batch, so two that are packed at once may run in either order |
| `pile_up` | Streams brought nothing for 5 s, 27 times, at all seven validators, just after the stall | Not traced. The client was at most 1.45 s late and the cores were its own, so shared cores do not explain it. It may be [B833](B833-a-feed-that-paused.md) |
| `empty_disks` | Nothing was final for 61 s | [B62](B62-a-third-of-empty-disks.md), which it is written to show |
| `slow_restarts_rebooted` | Nine times, nothing was final for about 60 s | [B850](B850-a-wait-for-witnesses.md), which it is written to show. The chain went on within 12 s of the vouching |
| `lost_block` | The story missed its fault: the next round was justified, and no page was lost. So it shows nothing of the product | Not traced |

Not played: `new_wire`, `new_rules` and `upgrade_with_epochs`, which need other builds, upgrades from releases before 71f73975, `store_soak`, the second and third seeds of the four random stories, and the named tests.
