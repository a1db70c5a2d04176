# Long messages instead of a second transport

*First written on 2027-01-04, in 3f0efce.*

**The problem.** Catching up moves megabytes: stretches of the chain, snapshot chunks, and parts to repair a block. Everything
else fits a datagram.

**Options,** weighed on paper:

1. HTTP or QUIC beside the datagrams. It brings congestion control, and also a second port, a second authentication, and
   connections that die in a long partition. The design's measurement counts against it on slow links: at 1.9 s one way, 2 MB
   over fresh TCP took 36 s, and as paced datagrams 2.05 s. And the lab would need a second way to delay and cut traffic, without root.
2. Fragments with acknowledgments and resending. That is writing TCP again, and each loss costs a round trip.
3. **Chosen:** erasure-coded fragments. A message arrives whole or not at all, like any datagram, and the replica
   already asks again, of another peer, for whatever does not come. The simulator needs no model of streams.

The parity is sized for 10% loss, with four standard deviations to spare. Computed from the binomial distribution:

| Message, bytes | Needed | Sent | Lost, at 10% loss |
|---|---|---|---|
| 2,000 | 2 | 6 | 6e-5 |
| 16,000 | 12 | 20 | 6e-5 |
| 200,000 | 143 | 177 | 7e-5 |
| 1,000,000 | 712 | 830 | 5e-5 |

**Memory.** 399 hostile peers with one unfinished message each would be 1.8 GB. An even share of 48 MB is 40 kB, too little for
an honest answer, and evicting the largest holder evicts exactly that answer. What tells them apart is that this node *asked*. So
peers that were asked in the last 10 s lose their fragments last, and every peer keeps a small reserve.

**A wrong guess: that asking again would cover the rest.** Above about 12% loss, a message of megabytes does not arrive less often. It
never arrives, and each new request starts from nothing. The same goes for a link slower than the pace. So a sender now keeps its last
16 MB of long answers for 8 s, and an asker whose answer has paused says which fragments it holds. That is a small part of option 2, off
the usual path. In `scenarios/outages/lossy-catch-up`, a wiped validator is 13 slots behind on links that lose 30% (one run each, seed 1):

| | From its restart to its first vote |
|---|---|
| Parity alone (d1c9bd9) | Never. After a minute it was still at height 0 |
| With the missing fragments sent again (3f0efce) | 12.8 s |

**The cost.** There is still no congestion control. History leaves at a fixed 100 Mbit/s at most, so on a slower link each round
overflows it, and that node's other traffic suffers while it catches up. That case was not measured.
