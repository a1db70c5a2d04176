# What mends a lost datagram, if none is acknowledged?

**The problem.** Among 1,200 real processes at 10,000 a second, about one block in seven was short by 30 to 65%, and the next was large. The busiest wallet's p99 was 2.3 s, for 1.9 overall.
The hosts' tunnels lost datagrams in bursts of about 2,000. Over half of that traffic is of wallets with several transfers in a round, and all of a wallet's later ones wait behind a lost one.
[Entry 133](133-forwarding-by-timetable.md) had left that to the next leader's spares. The cause was inferred, and not traced: several of those leaders were also slow to propose.

**The options.** Acknowledgments cost 1.4 datagrams for each transfer, and still need a timer. Sending twice doubles everything, and a burst takes both.
But a busy wallet's node sends another datagram within milliseconds, and a number on it shows the gap.

**Chosen.** Datagrams are numbered for each leader, which asks for a gap at once. Each is sent again once at most, so a lying leader can no more than double what it is sent.

| Simulated: 20 validators, 10,000 a second, 1% loss, seeds 1 to 3 | p99, ms | A block late | More | Datagrams |
|---|---|---|---|---|
| Before | 1,175, 1,619, 1,562 | 8.8, 10.7, 9.2% | 0.34, 3.10, 2.35% | 0.52 |
| After | 1,110, 1,296, 1,228 | 6.5, 3.4, 3.7% | 0, 0.01, 0% | 0.52 |

A node's last datagram to a leader shows no gap, and still costs a round. A link that reorders causes needless copies, which was not measured.

## On a slow chain with overflowing links

`shared-links` at 120 Mbit/s has four beats, a third down, scattered wallets and 14 to 23% loss. The first form of entry 133 made it worse, and failed its test with `not_lost`.
Our reading is that all nodes renewed at the cut, just as that block's shards filled the links. Now a renewal waits for the block while there is time, and a datagram is repeated as soon as a later one is acknowledged.

| Median wait, seeds 1 to 3 | ms |
|---|---|
| Two leaders, as before | 1,815, 2,575, 3,241 |
| The first form | **13,978, 2,654, 4,575** |
| With those two changes, and also with the newer spreading of shards | 1,930, 4,512, 1,659 |

That scenario is near collapse with any of them: the p99 was over 13 s on two seeds before, and is on one now.

## Slow leaders

With processors 20 times slower and a backlog, `slow_leaders_cut_blocks_that_can_be_executed_in_time` failed with one `not_lost`. A leader checked the oldest transfers first, which were those that the block before had paid meanwhile.
It now drops them unchecked. That took the checks for each transfer from 2.4, 2.4 and 3.4 to 1.9, 2.5 and 2.6, and the test passes unchanged. The old forwarding took 3.0 to 3.7.
The scenario is close to [B59](B59-blocks-too-large-for-their-leader.md), which stays open.
