# 600. Do earlier releases still upgrade, and has a mended bug come back?

**The problem.** `cargo xtask operate` had not run since the transport changed, and never with 71f73975 through all of its stories. Nor had the 88 scripts that show the bugs of bf61214a.

**The answer.** No run lost data or gave a wrong answer. One story could not pass, and one command was too slow for its `--timeout`. Both are mended. Of [two further findings](#two-possible-regressions), one was an old fault of the SDK's and is mended, and the other is the siege's own. Not everything was run: see [the end](#not-run).

## How it was run

The code is edef8cbb unless another commit is named. There were four cores, seven for part of the time, and a little over an hour. The host stole up to a fifth of them.

So the command `cargo xtask operate` itself was not run. A script played its stories side by side, with the same settings and the same edits for the two made-up releases.
The programs were release builds. Those of 1f00fe2, bc055182 and bf61214a, and the made-up ones, were less optimized, and the first two lacked the flags of their `.cargo/config.toml`.

**A wrong guess:** that these tests mostly sleep, so that eight could share four cores with a compiler. A story takes 0.6 to 0.9 cores, and many scripts make blocks as fast as they can.
Eight tests failed in that crowd, or beside one other test, and were run again with more room. Both runs are below. It would have been quicker to build first.

## Upgrades

Each cell has the seeds, in the order of the runs. A seed in bold failed.

| Story | 1f00fe2 | bc055182 | bf61214a | 71f73975 |
|---|---|---|---|---|
| `upgrade` | 239680 | 949172 | **382295**, 476460 | **852143**, 30931 |
| `upgrade_stopped` | | | | 285158 |
| `upgrade_stalled` | 672952 | | | 501056 |
| `upgrade_and_change` | | 661240 | | 91050 |
| `upgrade_halted`, as it was | 617879 | 867079 | 758147 | **85184** |
| `upgrade_halted`, mended | 436009 | 478851 | 255140 | 950926 |
| `upgrade_beside_the_dead` | | | 681351 | 327810 |
| `upgrade_four_one_by_one` | | | | 764134 |
| `upgrade_seven_one_by_one` | | | | **952662**, 125492 |

`new_wire` (707929), `new_rules` (489732), `relocation` (47956) and `second_copy` (390887) passed at once.
`upgrade` opens stores, archives, a snapshot, a checkpoint, signing records, a key with a password, receipts, a queue's journal and a cursor. The three runs that went one by one had 318,000 transfers, and lost none.

| Failure | What the record shows |
|---|---|
| 952662 | One slot had no final block, with four of seven upgraded. The cores were never idle, clients were 2.2 s late, and blocks took up to 2.8 s before any node was upgraded. Every other check held. The second run shared its cores with one story |
| 852143 | 224 of the queue's 700 orders were open at the deadline of 60 s. All were paid, once, 12 s later. A node logged that it waited for a core for 64% of the time |
| 382295 | A node of bf61214a had not caught up in 60 s, on shared cores, which is that release's B540. The present release was never started |
| 85184 | B1700, below |

The command line's journal is in no story, so it was tried by hand with 49604ba1's `tessel`. After bf61214a and 71f73975 had paid an id and a file, it paid neither again. The two earlier releases have no ids.

## The scripts of mended bugs

Of the 88, 71 passed in their first run. Six more passed later as they are, and five once a copy was brought up to date. Five gave no verdict, and one is B1703.

| Script | First run | Then |
|---|---|---|
| B540, B637, B640, B651 | Could not set up in the crowd. B651's follower had not yet reached its checkpoint, and confirmed nothing | Passed |
| B632 | Could not set up in the crowd, nor beside one other script: its calls give up after a second | Passed alone |
| B626, `timeouts.py` | **Failed,** and again alone | B1701, below. Passes at 49604ba1 |
| B657 | Outdated: `--accept-risk` now refuses while an upstream is silent | Passes with `--without` |
| B660 | Outdated: it takes the first handover for the timed one, but a new chain now makes one in its first block | Passes with the second handover, once its loss of votes is moved to match |
| B661, and B662's `feed_eats_memory.py` | Outdated in the same way | Pass if the founders withdraw their approval |
| B662's `long-stretch-over-a-handover.mjs` | **Failed** | B1703, below |
| B638 | Twice the validator made a block while it stopped, which the follower never saw, so `history import` rightly refused the last file | Passes without that file |
| B652's `deposits_after_a_fork.py`, and both of B654 | They fork from copied disks, and could not at 71f73975 either | Not run again. Tests in the repository bear those numbers |
| Both of B650 | They need 3,000 handovers. One gave up after 400 s in the crowd, and the other was stopped after 16 minutes | Not run again |

## What was mended

**B1700.** `upgrade_halted` forks a chain by restoring disks, and 71f73975 waits for witnesses instead. So `cargo xtask operate` could not pass. [The story's operators now take the risk.](changed-tests/upgrades.md#upgrade_halted-after-a-release-with-witnesses)

**B1701.** `tessel pay --check --timeout 3` took 9 s at a paused node. The first guess was a call with no deadline. But a profile showed that the time went before any call, into listing what a spreadsheet could have made of 8,000 ids like `jan-17`.
71f73975 takes as long, so nothing had come back: the script passes on a quicker processor. Two such ids are refused only if their payments are equal, so now only rows with an equal are expanded.
That took the file from 6.4 s of processor time to 0.4 s, in one run each. A file of equal payments under such ids is as slow as before. The gain is speed alone, so it has no test of its own.

## Installing, at 49604ba1

| | Result |
|---|---|
| The README's `cargo run --release -- devnet`, in a fresh clone with its dependencies cached | It starts, and the README's `send` and `verify` work |
| `deploy/try-installing`: from a `file://` git URL, the Debian package and the SDK's tarball | Each pays, and verifies the others' receipts. Tessel's own crates were not optimized |
| `python/try-wheel`, at opt-level 1, against a devnet of edef8cbb | pip installs it, and its 27 tests pass |

## The siege

It ran on five cores of its own, for five and a half minutes, and **missed one bound** of 18: 1,200 blocks on links of 1.9 s, with half of the signers silent, took 12.5 s of 12.4.
Three more runs of that group, on one core, took 9.7, 9.6 and 9.7 s. [Entry 140](140-what-larger-slots-let-a-peer-cost.md) has the same row at 16 s now and then, so the miss is not new. Its cause was not traced.
The next closest was 2 MB from crowded peers, in 3.85 s of 4, where entry 140 has 0.66 s. That is B1702, below.

## Two possible regressions

This is how they first looked. Their causes follow.

**B1702.** In the siege's `crowding`, 399 colluders keep asking one node for the shards of old bodies. Over half of the 401 honest peers that asked too had no whole answer 10 s after the last had asked.
The row still passes, since a fetch turns to other peers, but it took 3.85 s, and 2.8 s in a second run that showed the same, where it once took 0.66. Either the node or the siege's stand-ins had changed.

**B1703.** B662's script loses finalize votes for two minutes, across a handover. `watch` then brings all 1,001 deposits in a second, but the SDK's `deposits` brought none in 60 s, as each turn passed its deadline of 10 s.
That happened in both runs, with 5,300 and 5,450 blocks, and the second had three cores to itself. With the same SDK and nodes of 71f73975, which made only 4,170 blocks in that time, it took 25 s after one such timeout.
So the first guess was that the longer stretch on a busy host might explain it. That was wrong.

### B1703: a handover wiped the feed's memory

Two or three timeouts in 60 s meant that each turn took 20 to 30 s, so the time went into checking, which a deadline does not interrupt. A turn that is late fails afterwards, when it confirms its page.
The feed remembers the headers that it has checked, so the next turn should be quick. But it forgot them all whenever it passed a closing block, even in a page that then failed.
So if a page held a closing block and then a proof that took over 10 s to check, each turn began anew, for ever.

**The fault is old, and the way to meet it is new.** `feed.ts` had not changed since 71f73975. But a new chain now closes epoch 0 in block 1, which put a handover into the script's first page, five blocks before its stretch.
On any chain, a stretch that began within a page after a handover would have done the same.

**The mend.** The feed remembers headers by epoch, and forgets an epoch's only once it has taken a page that leaves that epoch. Never forgetting would be simpler, but trailing headers never become blocks, and would pile up.

Both versions read the same four nodes, with a stretch of 6,080 blocks, on a host with a load of about 180. There was one run of each.

| | Turns that timed out | Deposits of 1,001 | Processor time |
|---|---|---|---|
| Before | 3, after about 28 s each | None in 100 s | 63 s |
| After | 1 | All in 49 s | 30 s |

The test is `B1703` in `sdk/test/handovers.test.ts`, which was seen to fail. It counts the certificates that are checked, and fails the first turn with a spoiled page, so it needs no clock.

**Left.** The first turn still ends in a timeout, which blames a node that did no wrong. The script allows 60 s, which a slow host can still miss. The other clients were not tried on this stretch.

### B1702: the siege cannot see fragments

The transport changed, and the siege did not follow. Neither the row nor the order in which a node serves its askers has changed since 71f73975.

Since 8d9b35fe, a stored shard of about 1,400 bytes goes in [two fragments](488-datagrams-for-tunnels.md) to any peer that has sent a notice of this release. A node challenges each peer's first datagram, and the stand-ins' echo is such a notice.
But `Peers::open` in the siege reads only whole messages. So an answer counts only if it was queued before that echo came. Any other is put down as 60 s, and the second half of the row then draws its peers' delays from those figures.

To check that, the same program ran with `Seals::set_width` made to do nothing, so that every shard stayed whole. There was one run of each, on a host with a load of about 170.

| | An answer at the median; at worst | The fetch of 2 MB |
|---|---|---|
| As it is | 60; 60 s | 2.60 s |
| With whole shards | 8 ms; 1.14 s, so all 401 were answered | 1.03 s |

So the node serves honest peers first, as before. That the fragments all leave too is known only from reading.
**It is not mended.** The stand-ins should reassemble fragments. Until then the row errs on the slow side, and its crowded answers are not measured.

## Not run

- The empty cells of the table of upgrades, and everything from 48dd9897.
- Any code that came after 49604ba1, which includes the changes of [entry 408](408-an-overload-that-feeds-itself.md).
- The command line's own tests after B1701's change. Two files were checked by hand with both builds, and got the same verdicts.
