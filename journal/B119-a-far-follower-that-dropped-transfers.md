# B119. A follower that was far from its upstream passed on only some hundreds of transfers a second

**How it showed.** With a round trip of 100 ms and 2,000 transfers a second, about 400 were paid, while blocks were nearly empty.
Another wallet's single transfer at that follower was not paid in 60 s.

**Cause.** The replica forwards seven transfers in a message, as to a leader. The follower made a call of each, allowed 16 calls, and dropped the rest.
So at most 112 transfers went in a round trip, and what was dropped used up the round's allowance.

**Fix.** The batches wait in a queue for each upstream, and a free call carries up to 1,000 transfers (`runtime/upstreams/forwarder.rs`). Each batch is
acknowledged by itself. Up to 2,000 transfers are under way and 8,000 wait. Beyond that a batch is lost, and sent again, as before. No format changed.
At first those were the only bounds, whatever the link's speed, which caused [B151](B151-a-burst-stopped-a-slow-follower.md). Now they follow the link, and nothing waits beyond its round.

| Round trip | Offered for 20 s | Before | Now | Another wallet's transfers, now |
|---|---|---|---|---|
| 30 ms | 2,000 a second | 900 a second paid | All paid 1 s after the end | Up to 1.2 s |
| 100 ms | 2,000 | 400 | The same | Up to 1.1 s |
| 200 ms | 3,000 | It fell behind at 300 | The same | Up to 1.2 s |

**Tests.** In `crates/node/src/runtime/upstreams/tests.rs`: the one named B119, and one of the queue's bound.

**Cost.** About 3 MB for each upstream's queue. A follower with a backlog now uses more of its link, and of its rate at the upstream, as a near one did already.

**Left.** A follower still forwards to its upstreams in turn, dead or not. With three of four down, a transfer took 4 s in the median and up to 28 s.

**Attacked.** An independent tester found it sound on wide links, and worse than before on a slow uplink. That was [B151](B151-a-burst-stopped-a-slow-follower.md).

**Found by** an independent tester of the API.
