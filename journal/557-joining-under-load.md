# 557. Joining from nothing under load

2027-01-10.

## The problem

[Entry 496](496-followers-that-feed-followers.md) could not show that a follower joins at the peak. The target is twice the time that its link needs.

`cargo bench -p tessel-node --bench serving -- PROGRAM 10000000 joining` now measures it, through a proxy of 200 Mbit/s with no delay. The follower starts halfway between two snapshots.
**The validator, the follower and the client shared three cores** of a busy machine. The first and last took 1.5 of them. Each row is one run, at 30,000 transfers a second.

| Build | Accounts | It took | Joined after | Bytes | The link needed |
|---|---|---|---|---|---|
| 5990b580 | 10 million | A snapshot, and 1,000 blocks | **76 s** | 942 MB | 38 s |
| 5990b580 | 20 million, with a short busy history | Every block, which was less work | 30 s | 170 MB | 7 s |
| With the change below. **The load had stopped,** so this is no comparison | 10 million | A snapshot, and 700 blocks | 50 s | 703 MB | 28 s |

So it ends, at twice the link's time by a snapshot and at four times by blocks. Its status shows the snapshot's percent, and then its round.

## Where the 76 s went

| | Seconds | MB a second | Held back by |
|---|---|---|---|
| The first half of the snapshot | 26 | 10.3 | Its own pace. It used half a core |
| The second half | 10 | 23.5 | The link |
| Restoring it | About 3 | | The cores |
| The blocks since | 37 | 12.5 | The cores: 160,000 transfers a second on one and a half |

## B1550: a stream that was paced as a slow link

The speed doubled at just the point where a download begins to want two copies of what it lacks. Nothing else changes there but the bytes that `ask_for` spreads over a third of a round trip.
That spreading protects datagrams on thin links. A stream has its own window, so whole chunks now skip it.

In the unit test, with round trips of 3.9 s, a follower asked for 10.5 MB a second, and now asks for 25. In the last run above the whole snapshot came at 21.
**The cause is inferred, and the gain under load is not shown.** We did not log the round trips, and one of that length should also have capped the second half at 12.5 MB a second.

## What failed

- The first run never took a snapshot. A follower that has the genesis's accounts prefers bodies until there is about one transfer for every four accounts.
- Two runs shared their cores with a compiler or another chain. The client then fell over 20 s behind, and from then on the chain paid nothing, even once the cores were free.
  The benchmark gives up on a transfer after 20 s, which probably leaves gaps in the nonces. That was not traced. It now refuses such a run.

## What is left

A hundred million accounts need 17 GB of disk for this, and were not run. Nor was a validator that joins, or a distant link.
Bodies come only once the snapshot is restored, and are then checked at half the link's speed here. A follower that starts just before a snapshot has 128 s more of them.
