# An hour without finality, and a year of disk

**The problem.** Every justified block kept its body, its transfers and a state in memory until it was final. With 400,000 accounts, a full block
of 465 kB held 8.3 MB. Colluders who give justify votes and no finalize votes can keep that up whenever the quorum needs them.

**The design.** A justified block that is synced is *evicted*, unless it is among the newest four or the newest 12 MB of bodies, or a child needs its state. It is
executed again from the disk, without checking its signatures, when it becomes final. A start read no bodies, and went the same way, until [B37](B37-a-slow-start-after-a-stretch.md).
Nothing leaves the disk, so S7 is untouched. No leader can force a replay: only a justified block can, or one whose parent is no older than the head's.

A real follower and store, with a block a second and every third one full. One run each on a busy machine. The process also makes the chain.

| | 5 minutes | 15 minutes | An hour | From the finalize certificate until all is reported |
|---|---|---|---|---|
| With eviction switched off | 947 MB | 2,614 MB | 10 GB, extrapolated | 2.6 s for the 15 minutes |
| Now | 377 MB | 378 MB | 383 MB | **120 s** for the hour, within 393 MB |

**The price** is that last figure. The node goes on voting, but its clients wait for about a thirtieth of the stall's length. Keeping each block's changes on disk
would be quicker, and would double the writes of every healthy block. Refusing to justify beyond some depth would halt a chain that could still recover.
Headers still stay in memory, which at this length is within the noise.

Blocks that are never justified already left memory after 16 rounds. They stay on disk until a later block is final.

## Abandoned blocks

They left their header, and a key in the index for each transfer, at no cost to a hostile leader. Deleting those keys would need a list of them for each block, less those that the
final block shares. Instead **only an applied block is indexed**, and the header goes with the body. That moves the index's writes from the sync that overlaps the votes to the one before the receipt.
What that adds to a wait was not measured. A final block that a snapshot passes over is no longer found by a transfer's id.

## Bodies with no room

Shards leave before their header, so a relay cannot know a block's room. It now passes on no more than two beats' share, or that of the beats from the last final block to the next.
Holding shards back for the header would cost every block the time to hash its state, and a leader could still name a later beat.

## The disk

`cargo bench -p tessel-store --bench year` fills a real store, with certificates of 1,200 validators. [operators.md](../docs/operate/history.md#sizing-the-disk) has the figures.
The time that bodies are kept is now set in hours. The windows of catching up still count blocks or rounds, since nodes must agree on heights, and the same page gives each in time.
