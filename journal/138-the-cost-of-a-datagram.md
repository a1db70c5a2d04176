# The cost of a datagram

## The problem

At 10,000 transfers a second a validator sends and receives about 1,050 datagrams a second, and a hub many times that. The transport already used `sendmmsg` and `recvmmsg`.
We expected the cipher to be the largest cost. It was the smallest: waking two threads for a lone datagram costs ten times as much.

## Each change by itself

By `cargo bench -p tessel-network`, old and new in turn, three times each, on eight reserved cores of a shared virtual machine, without link-time optimization. Times are µs for each datagram.

| Change | Measure | Before | After |
|---|---|---|---|
| `ring`, with the same cipher | Seal 1,417 bytes | 3.52, 3.57, 3.44 | 1.01, 1.42, 1.05 |
| | Open 300 bytes | 2.17, 2.22, 2.37 | 0.51, 0.78, 0.52 |
| Read at most every 0.75 ms while datagrams come densely | Receive, one every 150 µs | 39, 47, 43 | 19, 26, 18 |
| | Wake-ups for 4,000 | 3,992, 3,993, 4,000 | 1,170, 1,250, 1,152 |
| Segmentation offload, through `nix` | Send 16 to one peer | 6.4, 6.6, 6.8 | 2.5, 4.0, 2.7 |
| | Receive those, with the pause too | 5.0, 5.1, 5.3 | 3.8, **5.9**, 4.1 |

**Small drills show neither of the last two.** Among 16 on `world` at 5,000 a second, the receiving thread took 13.2 and 14.9 ms a second, against 13.2 and 14.3 with no pause. There a relay's shards come in batches anyway.
Among four at 12,000 a second the sending thread took 19.7 and 19.2 ms, against 22.0 and 19.9 with no offload, and the whole process took more: 0.68 and 0.62 cores, against 0.56 and 0.58. Among 1,200 a peer seldom gets two datagrams in a row, so offload serves only small chains and catching up.

AES-GCM would save another 0.7 µs. But the seal is the same in every version of the wire, so that releases which cannot talk can still say so.
`quinn-udp` was not taken, since it sends to one address in a call, and a broadcast has 1,200.

## Room for a burst

Without root, Linux by default lets a socket hold under 200 shards. Sockets that share a port each have their own room, so the node opens up to 16. The test sends 1,200 shards to a node that is not reading, and fails with one socket.
One peer still has only one socket's room. Steering at random would mend that, but reorder its datagrams, which forwarding takes for loss.

A peer's quota now follows the slot's bytes. The inbox's room was left alone, since it depends on the largest block, which has not changed. In the first run among 1,200 real processes nothing was dropped at any socket, quota or inbox.

## What was not built

**Relaying without the core thread.** In that run a shard's step took 4 µs, and an input waited 72 µs for the core at the median and 23 ms at p99. A body needs only the quickest three quarters of its relays, so that tail does not reach it.
The receiving thread would need its own copy of who leads, of the head, and of what each leader has had relayed.

**Sending from the caller's thread.** It would save a wake-up for each lone message, which among 1,200 is some 25 a second. But the socket may have to wait for a slow link, and the core must not.
