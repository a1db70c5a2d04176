# B2. One old disk signed conflicting votes

**How it showed.** In a stall, a validator with an old disk forgot a lock or a vote, and signed against it. A power cut, a one-way cut, a hidden certificate,
a leader with two blocks, or `tessel init` under an early clock was enough.

**Cause.** A resumer's floor is the present round and head. An earlier life can have signed up to nine rounds further, and locked on a certificate that nobody else holds.

**Fix.** [B1](B01-a-third-of-old-disks.md)'s mirror and marking close it with no reboot, and for a restore into new files. [The keep vote](84-the-keep-vote.md) closes the rest, while liars and
exact images together are under a third: nobody locks on a block until a quorum keeps it, and a resumer with no mirror signs only skips for nine rounds. That covers a blank record from `tessel init` too.
The documents said that no protocol can close this. That is true only of rules for starting.

**Tests.** `an_old_disk_signs_no_conflict_in_any_form` scripts seven ways against a real replica, and `lab/tests/old_disks.rs` plays five stories in the simulator. Both have all three forms, and required a conflict of an image before.
`tessel-lab explore --images` draws images beside liars. On real processes there are `blackbox/old_disk.py` and the `old_disk` stories.

**Cost.** That of the keep vote, which its entry gives.

**Attacked.** An independent attack made a real replica sign a conflict in two more ways, and both are mended, with tests in `replica/tests/restarts`.

| What was done | Cause |
|---|---|
| A peer's store was moved aside. It resumed, and at once answered a validator with an empty disk | Resuming counted its store as sound until the next poll. That was so before the keep vote too |
| A peer that had rejoined, or come from an older release, lost its store and answered an image | Its record had a lock and no keep vote, and its answer named a head below that lock |

It also took each clause out in turn. Five failed no test, among them the wait before a justify vote, and each has a test now.
A vote that was signed before the upgrade has no keep certificate behind it, so it is not covered.

**At 863e05a,** in 20,000 fresh scenarios of `explore --images` from seed 171,000,000, nobody honest signed a conflict and nothing forked. Two recovered late, in 20.5 and 20.9 s (171013334 and 171014754).

**Found by** the audit of old disks, at 1f00fe2.
