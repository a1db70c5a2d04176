# A failing disk

Real processes under scripts that have since become stories of [blackbox](../../blackbox), on two cores of a machine that was busy with other work. Each ran once, unless it says otherwise.

## One wrong bit

`any_bit.py`, on a follower's data folder with snapshots and pruning, which in half of the flips has halted on a fork. Each file is as likely as any other.

| Commit | Files | Flips | Says so, and stops | Says so, and fails `/health` | Whole, as far as it was read | Wrong, silent, or forgot the fork |
|---|---|---|---|---|---|---|
| aa2c5ed | 46, **with no sealed journal** | 5,000 | 2,887 | 83 | 2,030 | 0 |
| f7f4b6c | 47, with one, which 26 flips hit | 1,004 | 609 | 19 | 376 | 0 |
| fa403f5 | 44, with one, which 130 flips hit | 4,913 | 2,810 | 105 | 1,998 | 0 |
| 8c0e2a3 | 44, with one, which 29 flips hit | 1,002 | 568 | 23 | 411 | 0 |

The second run was stopped for want of time. Two cores could not keep up the script's 6,000 transfers a second, so both stores were filled more slowly.
The last two had four cores. The third was to make 5,004 flips, and ended when other work filled the machine's disk.

These nodes are idle, and are asked only for their height, and their evidence or 40 receipts. So the runs do not show what a compaction makes of the bit, which was [B75](../B75-rot-that-only-a-compaction-reads.md).

## One file harmed

At 8c0e2a3, each of the 44 files of such a halted store was in turn removed, emptied, cut to half, and had a page zeroed. The node was asked only for its height and its evidence, and never forgot the fork.

| Had both | Said that its store had gone back | Said that it was damaged, and had both once the file was put back |
|---|---|---|
| 39 | 3, each with the newest journal harmed | 134. One of them had lost only an empty lock file, which was [B87](../B87-a-missing-lock-file.md) |

## A fault at a random call

`any_call.py`, at 1,000 transfers a second. The node always started again by itself, and never lower than it had reported.

| Commit | Power cut of a real ext4 | ENOSPC | EIO | A read that failed | Killed at a call | Killed after 3 s |
|---|---|---|---|---|---|---|
| a75abb9, with the change of f7f4b6c | 113 | 125 | 122 | Not drawn | 134 | 26 |
| fa403f5 | 124 | 148 | 110 | Not drawn | 137 | 1 |
| 8c0e2a3 | 108 | 119 | 117 | 96 | 123 | 17 |

A first run at 8c0e2a3 failed after 29 lives, with an ENOSPC that it had not caused, when other work filled the machine's disk.
`failed_read.py` failed at fa403f5 at its 37th read, which was [B86](../B86-a-failed-read-cuts-the-journal.md). With that mended it held through all 201.

A run at aa2c5ed failed after its ninth power cut, with EIO at every start. The kernel's log shows that the file system which had been shut down was not released until the run ended, so no reboot had taken place.
Another mount namespace probably held it. The runs above had namespaces of their own.

## The other scripts, at f7f4b6c

| Script | |
|---|---|
| `archive_skips.py`, `failed_sync.py`, `halt_is_forgotten.py`, `kill_before_flush.py`, `paid_is_denied.py`, `stuck_engine.py`, `torn_write.py` | Held |
| `rot.py` with `lists`, `numbers` and `framing`, 100 flips each | Held: all were refused. A first try of `lists`, beside `any_bit.py`, timed out before it had a store to flip |
| `rot_in_compaction.py` | Held. It failed at aa2c5ed |
| The story `slips` | Held |

The store's `strain` tests passed with that change too, and the four tests whose names begin with `an_archive` at 0e2768c.

## Again at c73d192

Every script but `any_bit.py` held, once each. `any_call.py` had 300 faults under load: 52 power cuts, 78 kills, 66 EIO, 66 ENOSPC and 38 failed reads.
