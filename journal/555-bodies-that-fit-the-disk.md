# 555. Recent bodies that fit the disk

2027-01-10.

## The problem

Every node kept the last 24 hours of bodies. At 30,000 transfers a second that is 236 GB, so all validators with smaller disks would have stopped together, some hours into a peak.
Among 1,200, 98% of those bytes are of eras that the validator is no keeper of.

## Options

| Option | Why or why not |
|---|---|
| A setting in gigabytes | No default suits both a disk of 100 GB and one of 4 TB |
| Prune while less than a tenth of the disk is free | A quiet chain on a disk that is nearly full of other things would lose its day for no gain. And once there is room again, the node fetches what it has just pruned |
| Recent bodies take at most half of their room | A disk of 400 GB, which holds the peak's day, would keep less than before |
| Weigh eras by their files | An era that has been pruned has none, so after a restart the node could not tell whether to fetch it |
| **At most four times the room that is free, weighed by the headers** | Chosen |

## The rule

Every 4 s the thread that audits old blocks goes through the recent eras that the node is no keeper of, newest first, and adds up their bodies' bytes. It takes what is yet to be fetched off the free room.
Where the sum passes four times that room, the recent bodies begin. The replica is told only that height.

**No rule of pruning changed.** An era before that height is old, and goes once [its keepers have proved it](350-pruning-on-proof.md). A node's own eras, the last two, and those after its oldest snapshot stay whatever the room.
So with no proofs the disk still fills, and the node stops and loses nothing.

- The height only rises during a run. Headers count 82 of a transfer's 91 bytes, so pruning frees more than it was thought to, and the era would otherwise seem to fit again.
- Eras that wait for proofs are not counted as room to come. If the keepers are away for long, the node therefore gives up more than it needed to, and its day grows back afterwards.
- An operator who has set `keep_hours` has been promised that time, so the rule is then off. That also spares a new setting.
- It is not a task of the replica, since a question to a disk that hangs would hold a worker. So the lab's simulator does not run it. The cluster tests drive the same code.

By calculation, a validator with 100 GB to spare keeps about eight hours of the peak, and 18 GB stay free. An era is then 2.3 GB.

## Tests

`small_disks.rs` has four validators with real signatures. Those with small disks stay within them and use over half, while one with a large disk keeps over twice as much.
With no room and every proof lost, nothing is pruned. After a power cut or a lost store, a node fetches what fits and then nothing more. Each test ends by reading every block back at all its keepers.

## What is left

- For the first 4 s after a start, a node may fetch bodies that it then prunes again.
- Only the disk of the eras is looked at. If that is a second one, the indexes on the first are not bounded.
- Among few validators, a node is a keeper of most eras, so this saves little: a quarter among four.
- A follower with a small disk gives statements for less than a day.

## On a real disk

A follower had a tmpfs of 125 MiB, on a chain with an era of about 30 MB every 80 s, and default settings. It reached 101 MiB and pruned to 84, and then 106 and 81.
It was running after 1.5 million transfers, which would have taken about 143 MiB. That is one run. No real validator was run on a small disk.

A first trial filled its disk of 24 MiB, though the node had pruned nearly everything. It had `era_blocks = 32`, and the store frees only its own folders of 4,096 blocks. So a disk needs room for several real eras.
