# B1. A third of old disks forked the chain, and receipts were lost

**How it showed.** Two of seven validators were down, and five went on. All were killed, and three came back with disks ten seconds old, beside the two.
They finalized other blocks. Payments with receipts were gone, and every node halted and named three honest validators.

**Cause.** Those who are starting say that they are stalled, and a stalled quorum resumes from any record that reads well.

**Fix.** The machine tells an old disk from a restart wherever it can. [forks.md](../docs/protocol/starting.md#the-mirror) has the details.

- Each write of the record goes first to a mirror on a tmpfs. An old record is raised to it.
- The record names its file by inode and time of birth. A copy with no mirror is given up, durably, and so its answers do not count.
- `tessel init` under an early clock begins at the mirror, and makes no record beside a store or over a lost one.

**Tests.** `signer/tests/old_disks.rs`, `a_third_of_old_disks_lose_nothing_with_no_reboot_or_in_new_files` in the lab, and
`an_old_record_is_raised_with_no_setup_and_an_exported_one_counts_as_none`. On real processes, `blackbox/old_disk.py` and the stories `old_disk` and `old_disks` take the form.
`spec/checks/Mirror.tla` is the model. In the first two forms those stories had no fork and no conflicting vote.

**Cost.** One write to memory for each signature, and version 5 of the record. A third that is restored into new files after a reboot stalls the chain until operators act.
With no reboot, a lock whose certificate is on no disk any more bars its validator until the others justify a later block.

**Exact images** still forked the chain after that, while everyone who knew better was out of reach. Validators now [wait for witnesses](330-waiting-for-witnesses.md), with no timeout. That also closes the easier ways in, since each leaves a validator unsure: a liar or a slow link that cut the listening short, images from before the genesis under an early clock, a file system that cannot tell a copy, a slow copy of a record of version 4, an old exported history, and a restore after a run in another container. Followers need not be asked.
The tests are the `b01_` ones in the lab's `witnesses` and `old_disks` and in the signer's `old_disks`, and the stories in `blackbox/stories/witnesses.py`.

**What is left, and why no rule closes it.**

| Case | Why |
|---|---|
| A quorum comes back at once as exact images, or lies, and everyone answers | No honest validator need have any trace of the block. All is as after a power cut before it, from which a chain must go on. `known_b01_a_quorum_of_images_loses_what_nobody_else_saw` shows it |
| More than ⌊n/12⌋ validators lie, and with the images they make a third | Their answers are those of witnesses who were away. Allowing for all of a third would make one reboot stop any bare quorum, so this is a choice of slack, and not a proof |
| A machine is rolled back with its memory, or its disk alone bit for bit after a run that could not reach the seal | Disk and memory are as after a pause or a kill |
| An operator vouches falsely, or runs `init` on an emptied disk under a clock from before the genesis | The machine has only that word |
| A key runs elsewhere with no export, and then in its first home again, which has not rebooted | Nothing on that machine has changed |
| Peers still run bf61214a | They count as sure after any new block |

**What was not done.** The inode's generation is not read, since that takes unsafe code. A container has a mirror that outlasts it only if the host mounts one.
A mirror for each data folder was not enough: a restore into a folder that was used earlier would find a stale one. So a record is raised to all of the key's mirrors.

**Attacked.** An independent attack reproduced five faults on real processes. Each is mended, with a test in `signer/tests/old_disks.rs` or `cli/tests/user/founding.rs` that failed before.

| What was done | What happened | Now |
|---|---|---|
| A data folder was copied, both were opened, and the node went back to the older, with no reboot | Conflicting votes: a file that had a mirror of its own was raised to no other | It is raised to all |
| A backup from before the upgrade was restored by `cp -a`, after a reboot | Conflicting votes: version 4 names no file | Its times give it away |
| Homes were made on one machine, and copied to others before the genesis | The chain never started | An unused copy is adopted before the start |
| A copy was tried after a reboot, and the true record was put back | The mirror gave that up too | A loss in another file binds only a record that may share it |
| A validator moved back, by the guide, to a wiped home on a machine that had not rebooted | The mirror of its export gave up the record that root had imported | The same |

That has two costs. A home of version 4 that is copied and then upgraded counts as lost. And a backup from before the first vote, with no store, is believed after a reboot if the clock
is wrong by just enough to stand between the founding and the genesis. A copied home that is first started after the genesis still waits, since it looks like such a backup.

When every store went back with no reboot, the nodes waited for good, as they must, but named only a store that no longer existed. They now point to the guide, which has a last step for it.

With these fixes `cargo xtask operate` passed its three drills. Pruning and a failed sync of the record were only read. A mirror is pruned only behind 2,048 newer ones of the same user, and a mirror that is ahead of a failed write only raises the record.

**A mirror that had missed a run** vouched for a copy from before that run, with no reboot. That took a node that ran as another user, or with another mirror folder or none. Three rules mend it.

- Each run leaves a seal in `/dev/shm`, and first breaks the key's others, which any user can do with no space. Only a mirror whose seal is whole vouches for a copy, or has a floor.
  A seal that is missing counts as broken, so a logout, a full tmpfs, a new container or a hostile user costs only time.
- A mirror has a floor only for the very file that it was written beside, with the same time of change. That needs nothing shared but the disk. So a restored record is raised, and `Signer::mirrored` is none.
- A backup that is written over the file itself counts as a copy, if another run has left its seal, and the file has changed and gained no entry.
  One that was taken during the missed run has gained some, and passes for an exact image after a reboot. So does any, for a user who has no mirror yet.

The tests are `a_backup_that_is_written_over_the_file_*`, `a_mirror_that_has_missed_a_run_*` and `a_record_that_anything_else_has_written_to_*` in `signer/tests/old_disks.rs`, and
`a_backup_from_before_a_run_that_the_mirror_missed_counts_as_none` with the real program. Those of the signer fail with their rule taken out. With two real users, by hand, the second broke the first one's seal, and the first then gave up a restored copy.

It costs a second write to memory for each signature, and a file in `/dev/shm` for each key. A start has no floor after a restore, a `chown`, a command run as root, or a kill in the instant between the record's write and the mirror's note of it.
Any user of the machine can take the floor away, and have a restored copy count as lost. A container must mount the host's `/dev/shm` as well, or each new one starts as after a reboot, but for being raised.

**What is left** is a run that cannot write to the folder of seals, as in a container with a `/dev/shm` of its own, between two that can. All that it leaves is on the disk that goes back.

| Then the disk comes back | The start | Why it stays so |
|---|---|---|
| By any program that writes files | Has no floor, as an exact image after a reboot. A copy is raised, and not given up | It looks like any restore with no reboot. Giving all those up would stall the chain on each wide one |
| As a snapshot of the device, from just the mirror's last write | Has its floor | Disk and memory are bit for bit as after a kill |

In the first the validator is unsure, as `b01_a_copy_is_unsure_after_a_run_that_could_not_reach_the_seal` shows. Two runs of one key at once are not told apart either.
`Mirror.tla` has one mirror, and no seals.

**Found by** the check of the promises and the audit of old disks, at 1f00fe2.
