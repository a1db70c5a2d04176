# B392. A disk from before the seat

**How it shows.** Of five validators one is down, and another rotates its key. The new node's disk is then put back to an image from before it sat. The chain stands until the one that is down returns (`explore --seats`, seed 810).

**Cause.** The image has no signing record, and the key has signed since. So the disk counts as empty, and a chain that needs that validator waits for all others, as in [B62](B62-a-third-of-empty-disks.md).
The checker expects it to return as from any old disk.

**Open.** Nothing wrong is signed. That disk has nothing that a wiped one lacks, so what B62 proves holds for it too. With one down among four, no rule can end the wait. Among five, one could if no second disk were ever lost, which no validator can know.

**Test.** `known_b392`.
