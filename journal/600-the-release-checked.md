# 600. Do earlier releases still upgrade, and has a mended bug come back?

**The problem.** `cargo xtask operate` had not run since the transport changed, and never with 71f73975 through all of its stories. Nor had the 88 scripts that show the bugs of bf61214a.

**The answer.** No run lost data or gave a wrong answer. One story could not pass, and one command was too slow for its `--timeout`. Both are mended. Two findings are [open](#what-is-open). Not everything was run: see [the end](#not-run).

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

## What is open

**B1702.** In the siege's `crowding`, 399 colluders keep asking one node for the shards of old bodies. Over half of the 401 honest peers that asked too had no whole answer 10 s after the last had asked.
The row still passes, since a fetch turns to other peers, but it took 3.85 s, and 2.8 s in a second run that showed the same, where it once took 0.66. Whether the node or the siege's stand-ins changed is not known.

**B1703.** B662's script loses finalize votes for two minutes, across a handover. `watch` then brings all 1,001 deposits in a second, but the SDK's `deposits` brought none in 60 s, as each turn passed its deadline of 10 s.
That happened in both runs, with 5,300 and 5,450 blocks, and the second had three cores to itself. With the same SDK and nodes of 71f73975, which made only 4,170 blocks in that time, it took 25 s after one such timeout.
So the cause may be only the longer stretch on a busy host, or may be new. A run with equal stretches would tell.

## Not run

- The empty cells of the table of upgrades, and everything from 48dd9897.
- Any code that came after 49604ba1, which includes the changes of [entry 408](408-an-overload-that-feeds-itself.md).
- The command line's own tests after B1701's change. Two files were checked by hand with both builds, and got the same verdicts.
