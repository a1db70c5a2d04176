# B1. A third of old disks forked the chain, and receipts were lost

**How it showed.** Two of seven validators were down, and five went on. All were killed, and three came back with disks ten seconds old, beside the two.
They finalized other blocks. Payments with receipts were gone, and every node halted and named three honest validators.

**Cause.** Those who are starting say that they are stalled, and a stalled quorum resumes from any record that reads well.

**Fix.** The machine tells an old disk from a restart wherever it can. [forks.md](../docs/forks.md#the-mirror-and-copies) has the details.

- Each write of the record goes first to a mirror on a tmpfs. An old record is raised to it.
- The record names its file by inode and time of birth. A copy with no mirror is given up, durably, and so its answers do not count.
- `tessel init` under an early clock begins at the mirror, and makes no record beside a store or over a lost one.

**Tests.** `signer/tests/old_disks.rs`, `a_third_of_old_disks_lose_nothing_with_no_reboot_or_in_new_files` in the lab, and
`an_old_record_is_raised_with_no_setup_and_an_exported_one_counts_as_none`. On real processes, `blackbox/old_disk.py` and the stories `old_disk` and `old_disks` take the form.
`spec/checks/Mirror.tla` is the model. In the first two forms those stories had no fork and no conflicting vote.

**Cost.** One write to memory for each signature, and version 5 of the record. A third that is restored into new files after a reboot stalls the chain until operators act.
With no reboot, a lock whose certificate is on no disk any more bars its validator until the others justify a later block.

**What is left cannot be mended:** a third of exact images, after a reboot. Two quorums can share just those validators. One finalizes a block, and the shared ones go back.
All that the other quorum then has and hears is as after a power cut before that block, from which it must go on. It finalizes another, and receipts are lost.
`known_b01_a_third_of_exact_images_after_a_reboot_fork_the_chain` shows it. A file that is overwritten in place is such an image.

**What was not done.** The inode's generation is not read, since that takes unsafe code. A container has a mirror that outlasts it only if the host mounts one.
A mirror for each data folder was not enough: a restore into a folder that was used earlier would find a stale one. So a file that is new in its place is raised to all of the key's mirrors.
