# 185. Every node did its upkeep in the same second

2027-01-08.

**The problem.** In [run 39](131-the-figures-among-1200.md) the p99 was 1,583 ms, against 1,212 in a quiet stretch. A round was skipped near 195 s, and rounds were slow near 245 s.
All nodes store the same blocks, so all reach each threshold together. By the run's rates:

| Work | Due at | For each node |
|---|---|---|
| A run of the index, each 2^20 entries | 86, 138, **191 and 243 s** | A sort of a million keys, and 5 MB in five syncs |
| The first fold, at 128 MB | **About 200 s** | Packs, the manifest and several syncs of folders |
| A snapshot, each 1,280 blocks | Not reached | 13 MB |
| Thinning a pack, each 4,096 rounds | Not reached | Up to 4,096 certificates to verify |

Five validators shared a disk, and 1,200 wrote 5.6 GB at once. **That is only a match of times.** No bad second was noted at 86 or 138 s, and the change's gain has not been measured.

| Option | |
|---|---|
| **Each node draws a fraction at its start** | Chosen. It shrinks runs and segments by up to a quarter. Folds and snapshots come at fixed heights, so they wait up to 16 s and 3 s |
| Nicer threads | They take the writer's lock, which votes wait for, and it would not spare the disk |
| Snapshots at different heights | A node fetches one state from many peers |

The snapshot's pause is short because peers ask for it at once. Jobs that come often wait less, so tests and catching up are not held back.
