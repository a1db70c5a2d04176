# How a part is cut into shards, and who relays them

*First written on 2027-01-04, in 3f0efce.*

**The problem.** "Any half of the shards" is enough for a whole block, but a body is up to eight parts, and the last may be a
few hundred bytes. With 399 of 1,200 relays down and 5% lost on each of two hops, a shard arrives with probability 0.60. Two
shards of which one is needed then fail one time in six, and with 399 down *every* validator must get the block.

**How many shards.** The chance that one validator is short, computed from the binomial distribution:

| Part, bytes | Needed | With twice as many | Chosen total | With that | Bytes on the wire for each byte |
|---|---|---|---|---|---|
| 800 | 1 | 0.16 | 15 | 1e-6 | 19.5 |
| 5,000 | 5 | 0.16 | 25 | 7e-6 | 6.4 |
| 20,000 | 18 | 0.078 | 55 | 1e-5 | 3.9 |
| 125,000 | 113 | 7e-4 | 240 | 1e-5 | 2.84 |
| 250,000 | 233 | 3e-6 | 466 | 3e-6 | 2.75 |
| 1,000,000 | 989 | less | 1,978 | less | 2.93 |

The rule is the least total that leaves four standard deviations to spare, and never under twice what is needed. The large
factors fall only on parts for which they are a few kilobytes. A flat factor of three would have cost half as much again at peak,
and still failed a one-shard part 6% of the time. At 1 MB a slot, the last column means 5.5 to 5.9 Mbit/s for each validator.
The layout depends on nothing but the part's length, so a part can be checked against its root with no chain at hand.

**Proving a shard.** Each carries its Merkle path, of up to 384 bytes, which is why the factor is 2.8 and not 2.2. Two
ways to shrink it were weighed and not built. Hashes cut to 20 bytes save about a tenth, and leave 80 bits against a
proposer who wants two bodies under one root. Shards with no proof save a quarter, and let one lying relay spoil a rebuild with
no cheap way to tell which it was.

**Who relays.** The first idea was `offset + index × stride`, which is even and needs no table. But failures come in runs, and
validators are numbered by region. Over all strides, the 15 relays of a small part fall within the first 399 validators 0.8% of
the time, against 7e-8 at random. A full shuffle would cost every relay 1,200 steps to learn whether one shard is its own. So the
shuffle is a small Feistel network, read one position at a time.

**What it costs,** on one core of a busy machine (`cargo bench -p tessel-network`, medians of 31):

| Part, bytes | Encode | Check the shards received | Rebuild, encode again and compare |
|---|---|---|---|
| 800 | 6 µs | 1 µs | 3 µs |
| 5,000 | 32 µs | 8 µs | 450 µs |
| 125,000 | 0.4 ms | 0.2 ms | 0.7 ms |
| 1,000,000 | 3.3 ms | 2.4 ms | 5.1 ms |
| 1,998,000 | 7.2 ms | 5.2 ms | 11.4 ms |

The decoder has a fixed cost of about 0.4 ms, however little it decodes. So a part that fits one shard is simply copied, which is
what keeps the simulator's millions of small blocks cheap.

**Left open.** The allowance for relaying is one block for each steward, not for each slot, so hostile stewards can multiply the
traffic. A tighter one would let a hostile steward use up the honest proposer's.
