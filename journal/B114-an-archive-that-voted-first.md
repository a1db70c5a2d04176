# B114. A needed archive voted before it had its bodies, and could lose them for good

**Seen** by attacking a fix of [B52](B52-seven-minutes-behind.md). An archive that the chain waited for took the last state, if a third of the validators said that they kept nine times as many bodies as it lacked, and 512 more.
It then voted, and went back for them. In the simulator one was killed just after its vote, and returned while its peers still had every later block. It ended without the oldest bodies that it had missed, which nobody had.
On four real nodes that kept 3,000 bodies, an archive that had missed 247 blocks lost 224 of them so.

**Cause.** Nobody prunes while the chain waits, so an archive that goes by bodies cannot be too late for them. Its vote starts the pruning again, with the bodies that it comes to last. The peers' word said how long they keep those,
and nothing bounds how long the archive needs. It may be stopped, as here. By reading, it also forgot at a restart that it was on its way back, and could then pass over more. And one honest peer among those who gave their word was enough.

Nor is going back as quick as was assumed. A peer gives 64 MB at once and then 1 MB a second, and a body that it cuts into shards counts whole. So where each peer is asked for part of each body, all of them together give under 1 MB a second.
That was read, and fits the body a second at which they came in `far_behind_archived`.

**Fix.** That part of the fix is undone, with its request `Kept`. No slack would do for every absence. Peers could hold bodies until an archive has them, but then any validator could fill the others' disks.

**Cost.** B52 is open again for archives.

**Test.** `a_needed_archive_has_every_body_before_its_votes_let_its_peers_prune`, in `lab/tests/catching_up.rs`, lost 19 bodies before. The real nodes were not run again.

**Found by** an independent attack on a fix of B52.
