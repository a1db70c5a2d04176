# Why ten stories broke in run 14

Ten stories of [run 14](109-the-promises-run-by-run.md) broke, and the first guess was that other work had crowded the machine. That was at most part of it: five of them broke in the same way in run 15.
They were traced from their records. None was played again with the same seed, or on more cores.

## Eight were the check's own clients

Seven of these stories get half a core for eight to fourteen nodes, the relay and the clients. Whenever the clients stalled for over 3 s, that core was at most 2% idle.
The checks go by when a client read a block. The nodes' traces also say when each node reported one that was proposed after the fault had ended, and the two differ widely.

| Story | Fault | By the clients | By the nodes' traces |
|---|---|---|---|
| `disks` | Two that were long down | 139.7 s | 3.4 s |
| `disks` | All killed | 101.6 s | 14.0 s |
| `disks` | Two empty disks | 51.5 s | 16.4 s |
| `crashes` | Twenty quick kills | 24.8 s | 0.6 s |
| `returns` | One heard nothing at first | 59.4 s | 5.2 s |
| `handed` | A private branch began | 29.5 s | 13.3 s |
| `private` | The same | Never | 12.2 s |
| `relapse`, `partitions` | None: the first calm | Over three slots | 0.7 s from a proposal, at most |

The limit for a recovery is 20 s. Copied keys take 12 s because a rebooted validator first listens for three slots.

- `private` did make its second branch, but the clients did not read it before its validators were killed.
- In `returns` the clients recorded no answer from v1 while it was behind. The forgery that went unnoticed deletes such answers, so the check failed alike with and without it.
- `snapshots` is the eighth. It has two cores, which were 1 to 3% idle while two nodes took snapshots. Three answers from those two came within 10 ms of each other, 1.5 s over the limit, as the clients were 1.7 s late. Run 15 was alike. The record cannot show when the nodes sent them.

## The other two

- `lost_block` did not make its fault. It drops datagrams by size to stop blocks for ten rounds, and blocks went on being justified.
- `lost_stores` is not settled. A client heard nothing for 17.2 s, and the clients stalled for about the last 11 s of those. It held in run 15.

## What follows

The verdicts stand as they fell. A trace is the node's own word, so it explains a breach and does not show that a promise held.
These stories need more than half a core each, or cheaper clients, before their verdicts on time mean anything. [275](275-why-the-clients-were-late.md) found the cause later.
