# What a proposer checks first

*First written on 2027-01-04, in c64b6e9.*

**The problem.** With 399 Byzantine validators at the peak, the backlog grew for as long as the attack lasted
([27-at-full-scale.md](27-at-full-scale.md)). We blamed the spoiled slots, and meant to bench their proposers.

**That was a wrong guess.** The simulator ran the same attack on 1,200 validators with a p99 wait of 20 s and no growth. It showed the growth only
with processors three times slower, as those of twenty validators on a host are (`scenarios/adversaries/slow-and-byzantine`). And there, long stretches of
*unspoiled* slots had blocks a third full, while the busiest wallet moved on by a few dozen nonces a slot and sent 840.

A count at each cut showed why. The proposer had checked 30,000 forwarded transfers, could use 9,000, and had 25,000 more waiting. Each peer's
transfers were checked in the order of arrival, and once 32,000 waited in all, a peer with more than 32 was turned away. So the peers that came last got
almost nothing in. A busy wallet's nonces come through every node, so each of them had a gap near its start, and all that was checked behind the gap was wasted.
The backlog then kept the queue full for the next proposer too.

| Option | |
|---|---|
| Bench a proposer that spoils a slot | Dropped. Each of 399 leads once in 80 minutes, and the slots were not the trouble |
| Check only what can run now | Dropped on paper. The proposer would have to know the nonces after a block that it has not executed yet, and a mistake would starve a wallet |
| Check the oldest first | Dropped on paper. A nonce that a client has just sent again is young, and holds up thousands that are old |
| **Check each peer's nearest turns first, and drop the furthest** | Built (53426fc). It is only an order, so when there is time everything is checked as before |

`tessel-lab sim scenarios/adversaries/slow-and-byzantine`, 200 s of load. The waits are p50 / p99 in seconds, and every transfer became final.

| Seed | 2997213 | de7493d, with the new catching up | The same, by turn |
|---|---|---|---|
| 1 | 9.0 / 58 | 8.2 / 55 | 7.2 / 40 |
| 2 | 12.4 / 208 | 11.1 / 68 | 9.6 / 59 |
| 3 | 10.1 / 100 | 10.0 / 117 | 8.0 / 55 |

The first two columns show how much a run depends on luck. In seed 2 the busiest wallet now clears its backlog twice during the attack, where in the first column it
never did. At 6,000 a second with no attack, the p99 was 4.50 and 4.52 s before, and 4.49 and 4.51 s after. None of this has run on many real hosts.

**Left open.** Senders take turns in a block, so any backlog ends up on the few busiest wallets, and they set the p99. Serving by age would
spread it over everyone and lower that figure, and would let one wallet's burst delay all others. And right after a late block, the next
proposer is still checking that one, so its own is thin.
