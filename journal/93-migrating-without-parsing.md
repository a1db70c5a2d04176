# 93. Migrating a store without parsing its engine's files

2027-01-08.

**The problem.** Stores of 1f00fe2 and bc055182 must open whole, and a power cut must lose nothing. But fjall cannot be trusted to open them: it takes rot in its journal for a torn end and cuts off the rest, and it
deletes files that its lists leave out. bc055182 stood 400 lines of parsing in front of it, which pinned its version.

| Option | |
|---|---|
| Keep the parsers in the migration | As strict as before, and the 400 lines and the pin stay for good |
| Open the store in place | One flipped bit destroys the only copy of what follows, and perhaps a fork's proof |
| Copy the store first | Three times the disk |
| **Open a view:** copies of the journals, and symbolic links to all else | Chosen. Whatever fjall does, the store stays as it was |

What fjall made of the view is then judged by what it should hold. The four trees must agree on their last writes, the final headers must link up to the anchored tip, each snapshot must match its header, and
every body since the newest must be there. The bytes that fjall cut off its copy are searched for the store's own keys: two `m/tips` mean more than one write, `m/evidence` may be a fork, and the number in
`confirmed` means a confirmed write. Any of those has the store refused. That needs to know that journals end in `.jnl` and hold keys as they are, and no more.
fjall is opened with no worker and never written to, so a store that [B186](B186-the-writer-slept-for-good.md) has stuck is like any other.

**The switch.** The new store is filled beside the old under a mark, `unfinished`, and counts once that is removed. Only then does the old one go. A folder `migrating` outlasts both steps.
Without it, two stores in one folder mean that an old release was run again or a copy was put back, and the node asks which is wanted instead of deleting one.

**An interrupted migration begins again.** Resuming would need a second recovery path, for something that takes seconds a gigabyte. Moving era by era would need less disk, but then neither store is whole in between.
So the room is checked first, and a disk that is too small is refused with the figure that would do.

**The old index is not copied.** 1f00fe2 had no entries for nonces, and the new index reads missing blocks anyway. Until it has, look-ups that find nothing get a 503.
A body that fails its checksum is left out with a warning, unless the state needs it: an archive should not be refused for one block that its peers have.

| Check | Result |
|---|---|
| Twelve real homes, six of each release, killed with SIGKILL: pruned, an archive, back by a snapshot, begun at a checkpoint, and two halted | All whole. Real nodes gave the old answers and went on, or stayed halted. They are the test data, 1.3 MB |
| A store of 203,000 blocks and 9 million transfers, 860 MB beside its index, which bc055182 had then been made to hang on, also at its next start | Migrated in 12.8 s with 89 MB of memory, and indexed 10.6 s later. Every header and body was checked. One run, on a busy machine |
| 150 power cuts of ext4 on a loop device, at random moments | All whole. They left seven different sets of files |
| A failure at each call and then a power cut, on the disk in memory; a kill at each change to a folder, on the real one | All whole. These are in the tests |
| 600 flipped bits in an old store, half of them near the ends of files | 402 refused with the old store kept, 191 whole, and 7 lost the last write, which had never been confirmed |
| A chain of 1f00fe2 with four validators and three followers under load: killed, stalled, and replaced one by one | No breach in 3 runs. 438 old receipts verified, and 3,000 were fetched again. All went on within 4.1 s |
| Seven validators that had forked under 1f00fe2 | All stayed halted with the same evidence, also with no store |

**A wrong guess that found a true gap.** Those seven flips looked like confirmed writes that had been cut off. They were not: that node had been killed between its last write and its note.
But the check for `confirmed` was indeed lacking, as a test on another home then showed.

**What is weaker than before.** fjall panics at a few wrong counts in its tables (B75), which bc055182 named as damage. The migration would end with that panic and no advice, and the store unchanged.
None of the 600 flips hit one. A lost journal from the middle of several is noticed only by the checks above, which do not cover a certificate.
