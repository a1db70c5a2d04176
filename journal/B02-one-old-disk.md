# B2. One old disk signed conflicting votes

**How it showed.** In a stall, a validator with an old disk forgot a lock or a vote, and signed against it. A power cut, a one-way cut, a hidden certificate,
a leader with two blocks, or `tessel init` under an early clock was enough.

**Cause.** A resumer's floor is the present round and head. An earlier life can have signed up to nine rounds further, and locked on a certificate that nobody else holds.

**Fix.** [B1](B01-a-third-of-old-disks.md)'s mirror and marking close it with no reboot, and for a restore into new files.
`an_old_disk_signs_no_conflict_with_no_reboot_or_in_new_files` and `lab/tests/old_disks.rs` play each way in both forms. The cost is B1's.

**Open:** an exact image after a reboot, and `tessel init` on an empty disk after a reboot under an early clock. The two tests named `known_b02_…` show the first.
The documents said that no protocol can close this. That is true only of rules for starting. Below a third, two changes to the voting rules do:
a keep vote, by which a quorum holds a block before anyone locks on it; and a resumer with no mirror signs only skips for nine rounds.
[They are specified](84-the-keep-vote.md), and not built. The record has room for the highest keep vote, and `Signer::mirrored` says whether a start had a mirror.

**Attacked.** An independent attack ran `blackbox/old_disk.py` in each mode and form. Only the open cases conflicted, and [B1](B01-a-third-of-old-disks.md) has the variants that did too.
`known_b02_init_under_an_early_clock_after_a_reboot_starts_a_blank_record` now shows the second open case.
