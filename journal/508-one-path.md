# 508. One path for transfers

**Problem.** Lanes ran only under rules 8, beside forwarding by timetable, spares, renewals, allowances, drafts and parts. Orders would have had to be built into both.
Yet a chain of 71f73975 must upgrade one node at a time, and its validators have no lanes.

| Option | Cost |
|---|---|
| Keep both paths for a release | Two pools, and orders in each |
| **Lanes under all rules. Up to rules 7 a leader also pushes each body, and sends its outline apart** | While releases are mixed, a transfer is paid only by a leader of its node's release |

Commit c85f9f99 is the last with the old path.

**Lines.** These count the pool, the replica's mempool, dissemination, execution, validator, work, inbox and messages, shards, a follower's upstreams, and all of lanes, without files of tests.

| 71f73975 | With both paths | With lanes alone |
|---|---|---|
| 10,314 | 14,436 | 10,987 |

So the path is still 673 lines longer than it began, orders included. The aim was none.

**Upgrading.** `upgrade_four_one_by_one` and `upgrade_seven_one_by_one` ran real chains of 71f73975 at 500 transfers a second, and upgraded a validator every 24 s, and then the followers. With seed 235210 they paid 61,894 and 103,049.
No promise broke, every slot had a block, and nothing was final for 1.0 s at most. In `upgrade_stopped`, seed 909064, such a chain was stopped under load and went on with this build.

**What a second reading of the new code found.**

| Fault | Fix |
|---|---|
| B1475. An order that waited for funds was released again only when its account changed. If the order that had the money expired instead, it was never sent | Ranking wakes whatever has become runnable |
| B1420. The signature of a new spending key did not replace the old key's on the same transfer, which was then refused | It does, if the final state allows it |
| B1476. A follower's pool paced itself as for crowded lanes: only what was taken in the last half second. With answers slower than that, it stayed at 16 a round trip. That is B1011 again | The upstream's pool paces, and the follower's does not |
| B1477. A follower moved up to 16,384 transfers into a queue of its own, where a higher fee could not pass them. That is B151 again | It takes from the pool only what it can send at once |
| Under full blocks a follower sent its whole backlog again after each lifetime of a batch, which is 3 s | After four lifetimes |

All were found by reading, and no wait was measured.

**A slot of 32 MB.** That is 8 MB a second, or 100,000 transfers of 80 bytes. These are calculated, for 200 Mbit/s and 16 GB:

| What grows with a slot's bytes | At 8 MB | At 32 MB | Decision |
|---|---|---|---|
| The pace of a pushed body | 100 Mbit/s | 400 | Capped at 100 |
| History for one asker | 4 MB/s | 16 | Capped at 8, a third of the link. Two peers still outrun a full chain |
| The pool | 106,000 | 427,000 | Kept: a slot's worth |
| Transfers that the API waits on | 200,000 | 800,000 | Kept |
| Audits' reading | 16 MB/s | 64 | Kept, since it must outrun the chain |
| A peer's datagrams | 5,000 a second | 17,000 | Kept. The link is the bound before it |
| The usual body in timers | 1 MB | 2 MB | Kept. Fetching a block that is not held is allowed 0.8 s more |
| What a leader can have relayed in a round | 0.8 MB | 2 MB | Kept, since slow links need whole bodies |
| Snapshots | Every 1,280 blocks | The same | Nodes must agree on the heights. A start replays up to 256 s of the chain |

A scenario that names rules 7 or earlier keeps the slots of 0.3.0, and one that names none has the newest rules.
