# Who relays a body, and how fast

## The problem

With twenty beats a round is mostly its body's journey, and a longer round makes the next body larger. Relays were drawn from all validators, each sent one shard to all 1,200 in 72 ms, and a body of over 55 kB was held to 25 Mbit/s.
Among 1,200 simulated validators at 10,000 a second, 48dd9897 with twenty beats waited 1,124 / 1,557 ms. Waits here are p50 / p99.

## The roofline

A throwaway model follows each datagram on `world`, at 200 Mbit/s, for 20 leaders. It is `journal/trials/spreading.rs` in eb3a3adf. The figures are mean ms from the cut until 801 votes are in New York, with free processors, and until 99% have the body.
"Hosts" puts five validators behind 25,000 datagrams a second, which is a guess at the test hosts.

| | 47 kB: quorum; 99% | 160 kB | 160 kB on hosts | Shards received for each needed, 160 kB |
|---|---|---|---|---|
| **The floor:** one hop, free bandwidth | 115; 139 | 115; 139 | | 1 |
| Random relays, free bandwidth | 140; 156 | 147; 166 | | 2.05 |
| Random relays, not held back | 174; 191 | 193; 210 | 196; 214 | 2.05 |
| Each sends to the nearest first | 182; 219 | 200; 229 | 203; 230 | |
| To the farthest first | 177; 180 | 191; 190 | 216; 212 | |
| To a quorum first, at random | 168; 218 | 184; 231 | 188; 231 | |
| To a quorum first, from its far end (Q) | 160; 220 | 174; 232 | 194; 234 | |
| Three or two relays for a shard, each for a part | 162; 181 | 185; 203 | 186; 203 | |
| Parts, and Q at relays and leader | 153; 191 | 164; 216 | 173; 217 | 2.05 |
| That, with fewer shards | 223; 263 | 228; 249 | 233; 251 | 1.4 |
| **That, by the 800 nearest to the leader** | 162; 209 | **166; 225** | 175; 226 | **1.4** |
| Fewer still, by the nearest 240 | 141; 187 | 177; 237 | 221; 252 | 1.2 |
| Each receiver subscribes to its nearest 70% | 158; 189 | 174; 216 | 186; 217 | 1.4 |

So a third of the shards are useless, and they are those that go by the leader's farthest third. Relays from the leader's own region come nearest to the floor, but a few hosts then carry everything: 30 relays on hosts took 599 ms.
Subscriptions need state for every pair, and at 62% they fall off a cliff.

## What was built

[The rules](../docs/protocol/wire.md#how-a-body-is-spread) are in the manual. The leader chooses the relays, by the answers to a ping that it sends anyway. A header field that says who is up was planned, but it would not say who is near.
A relay used to check that a shard was its own. Now it only counts, which lets a hostile leader have half as much again relayed: see [entry 140](140-what-larger-slots-let-a-peer-cost.md).

## Each change by itself

All are simulated among 1,200 at 10,000 a second, for 7 or 8 s from a cold start, once each with seed 1. The simulator still charged 18 µs to execute a transfer, so compare only within a table. Differences under 30 ms are noise.

The first commit took the wait from 1,124 / 1,557 to 795 / 1,094, and from 722 / 994 to 686 / 971 at 3,000 a second. After hubs had landed, one thing at a time was switched off:

| Off | Wait | Cut to valid, p50 | Mbit/s |
|---|---|---|---|
| Nothing | 886 / 1,303 | 271 | 11.0 |
| 100 Mbit/s for 25 | 1,626 / 2,276 | 735 | 10.5 |
| The nearest quorum | 881 / 1,309 | 263 | 16.2 |
| Parts | 861 / 1,276 | 258 | 10.7 |
| Broadcasts to the farthest first | 877 / 1,318 | 263 | 10.9 |
| All four | 1,253 / 1,755 | 499 | 15.4 |

**Only the pace gained time there.** The nearest quorum saved a third of the bytes. Bodies had grown past 260 kB, where spreading began, and that hid everything else.
Our guess had been that they would stay at 160 kB. The first run among 1,200 real processes showed the same: blocks of 360 kB, 16.5 µs for each transfer, and no drop at any socket. So spreading now begins at 700 kB.

The simulator also lets urgent messages leave at 800 Mbit/s beside the shards. With `shared_links` giving each validator a true 200 Mbit/s:

| Off | Wait | Cut to valid, p50 |
|---|---|---|
| Nothing | 889 / 1,434 | 244 |
| Spreading from 700 kB, for 260 | 921 / 1,462 | 263 |
| Parts | 900 / 1,465 | 251 |
| The header after the leader's shards | 961 / 1,567 | 291 |
| Broadcasts to the farthest first | 909 / 1,557 | 247 |
| Relays serve the next leader and the last signers first | 906 / 1,481 | 253 |

## When relays die

The first deal survives the loss of a quarter of its relays, and a dead third can be half of them. `validators_that_share_a_link_do_not_overflow_it` kills a third and allows a block 1,500 ms. It failed twice, and the design changed each time:

| The reserve leaves | Slowest block |
|---|---|
| When the round is late | 1,718 ms |
| Also if sampled relays return no shard within the quorum's round trip | 1,531 ms |
| The same, by each relay's own round trip | Passes |

Among 100 simulated at 3,000 a second, with the old even deal in brackets:

| | The 10 s after the kill | Afterwards | Cut to valid, afterwards | Mbit/s sent by the living |
|---|---|---|---|---|
| A third die | 1,253 / 2,507 (1,249 / 2,516) | 1,090 / 1,381 (1,094 / 1,380) | 142 (183) | 8.1 (5.5) |
| Frankfurt dies | 980 / 2,129 (989 / 2,257) | 879 / 1,206 (881 / 1,204) | 149 (174) | 7.7 (5.9) |

Dealing the whole code to the living brings the body 25 to 40 ms sooner, but at that load no receipt, since the vote waits for its parent to be held. It is kept for larger bodies, which were not measured with a third down.

## Lost shards and headers

Any peer now answers from the shards that it holds, since an asker no longer knows who relayed what. Among 100 at 3,000 a second, five of whom lose 35%, one seed each:

| Off | Wait | Cut to header, p99 | Cut to valid, p99 | Mbit/s |
|---|---|---|---|---|
| Nothing | 667 / 1,304 | 275 | 325 | 4.33 |
| A header asked for after 120 ms, for 400 | 679 / 1,473 | 482 | 498 | 4.30 |
| Shards asked for after 100 ms of silence, for 250 | 659 / 1,181 | 280 | 339 | 4.36 |
| A certified body's fetch counts the shards that came | 665 / 1,179 | 283 | 398 | 4.44 |
| All three | 678 / 1,420 | 486 | 537 | 4.70 |

Bodies come sooner with each. The wait's p99 does not follow for the last two, and was worse with them in this one run.

## What is left

A body takes about 30 ms over the floor for its detours, and 25 to 60 for two links in turn. Each transfer is 142 bytes on the wire, or 5.7 µs of a link.
Bodies of over 700 kB now leave faster than in any run on shared hosts so far.
