# 488. Datagrams for tunnels

2027-01-10. This mends B1445.

## The problem

Datagrams were cut for packets of 1,500 bytes. On a path of 1,420 that drops fragments, about 60 of a payroll's 5,000 rows were paid in a minute, and every node said that it was well.
Lanes' messages already fit 1,280. Bodies' shards, history and long headers did not. A shard's size is fixed by the blocks' roots, and release 0.3.0 reads only fragments of its own size.

## The options

| | Costs |
|---|---|
| Find each path's width by probes | Probes must be repeated, since paths change, and a black hole lasts until the next |
| Halve each long frame before it is sealed | Ten datagrams for the longest message, where six do |
| A new version of the wire | It takes two releases, and the first mends nothing |
| **Narrow fragments, for peers that say that they read them** | A body's shard takes two datagrams, and 7% more bytes |

Every pair exchanges a probe and its echo whenever one of them starts. Those now have a bit that says so, in a place that 0.3.0 ignores. A peer that goes back to 0.3.0 probes without the bit, and gets wide fragments again.
For one round trip after a start, long messages leave wide.

A shard's two halves get no XOR, which would add half to every pushed block. So a shard is lost twice as often. With a third of the relays down and 5% lost on each hop, 54% of the shards arrive where 60% did, and a body needs at most half.
Among few validators one peer has many shards under way, so a peer now has room for up to 256 unfinished messages, and not 8.

## What was checked

- Four real validators paid 5,000 rows in 0.5 s, on paths of 1,280 and of 1,420 bytes that drop fragments.
- Two validators of 0.3.0 and two new ones paid five such payrolls, while one went back and another went on. None saw an invalid datagram.
- The siege kept every bound, and its peers ask for narrow fragments.

## What is open (B1446)

The simulator still cuts wide datagrams, so it loses too few of a body's shards. The change is one word in `lab/src/sim/links.rs`, and the lab's tests were not run with it to their end.
