# A fee is believed as far as its wallet has lately paid

**The problem.** An audit kept honest payments out in four ways, each with a fee that was [believed](57-by-fee-and-age.md) and never paid. A leader gave three quarters
of its checks, and any of its room, to the highest claim. The claim could be parked behind a nonce gap, refused as a fifth rival, or voided by a rival that emptied its wallet
just before the proposal. No test of a transfer can rule out the last. Of all that a wallet offers, only one fee is sure: that of its next nonce.

**Chosen:** a wallet has *credit* for twice as many nonces as it paid in the last two slots that had a final block, and a transfer within that is *earned*.
Credit is read from the blocks, so a leader knows a wallet that it has never met. It replaces the pace that each pool kept, which began at zero at every new leader.

| | Earned | Any other claim |
|---|---|---|
| A leader's checks, after a quarter for all peers evenly | Half, by fee and age. One for each nonce | Half, by equal turns among peers. First those that their origin expects to run, and that offer more than the crowd |
| A full room | By fee and age | A quarter for those that can run, and a quarter for those that cannot. The origin with the most loses first |

What one kind does not use goes to the other. So a higher claim buys nothing that the lowest one above the crowd's does not. A wallet that starts under attack has its node's share, and triples
its credit with each round that pays it. Blocks are filled as before, since there a fee is paid.

**Not chosen,** by reasoning alone:

- *Equal shares for peers, and nothing else.* Among 1,200 that is 33 checks a second and 66 places, and a busy wallet needs 2,000 of each.
- *Taking bids from a peer whose transfers are refused.* A voided chain is refused nowhere, honest nodes forward what outsiders give them, and a leader meets each peer for two rounds in 1,200.
- *Only the origin's word that a transfer will run.* It stops parked transfers, and no validator. We use it, as one bit in `Transfers`, but only to rank what is not earned.
- *Credit from an old state's nonces.* It needs no list, but would keep two slots' worth of changed accounts alive. A block's sorted senders take 4 bytes each.

**Figures.** `tessel-lab sim scenarios/crowded/NAME --seed 8601`, once each, as p50 / p99 in seconds. Seeds 1 to 3 were used while building. The busy wallet sends 2,000 a second through one node, and starts with the attack.

| Scenario | Whose wait | Before | After |
|---|---|---|---|
| `outsider` | The busy wallet | 12.0 / 13.6 | 1.2 / 2.0 |
| The same flood, among 1,200 | | 13,833 of 24,000 unpaid 8 s later | 1.1 / 2.2 |
| `claim` | The busy wallet | 27,279 of 40,000 unpaid 20 s later | 1.1 / 2.3 |
| 40 claimants among 1,200 | | 20,176 of 24,000 unpaid 8 s later | 1.5 / 3.7 |
| `squat` | Everyone | 14.1, and 397 lost | 1.0 / 3.3 |
| No attack, among 1,200 | The busy wallet | 1.01 / 1.55 | 1.01 / 1.55 |
| `busy-wallet` | The busy wallet | 1.14 / 1.69 | 1.14 / 1.68 |
| `spam` | The busy wallet, which pays 2 | 1.30 / 1.96 | 1.29 / 1.84 |
| | Small wallets that pay 2 | 1.31 / 1.86 | 1.31 / 1.86 |
| `replace` | The replacements, which all won | 1.23 / 1.71 | 1.23 / 1.71 |
| `parked`, `emptied` | The busy wallet | 0.91 / 1.45, 0.92 / 1.46 | 0.92 / 1.45, 0.92 / 1.46 |
| `burst` | Everyone | 5.1 / 12.7 | 5.2 / 12.7 |
| `long-stall` | Everyone | 79 / 121 | **82** / 121 |
| | The busiest wallet | 79 / 121 | **90** / 121 |

The runs before had an earlier draft of the two adversaries. Those among 1,200 had 12 s of load, with 20 a second beside the busy wallet. When the squatter's timing misses, it pays for a block and gets it.

**What it costs.** In a long stall, honest wallets run beyond their credit too, and give way in a full pool. They are told `busy`, and are all paid in the end.

**What failed.** At first a wallet's own later nonces, which could not run, pushed its earlier ones out of a full room. An old test caught that.

**A later audit** parked transfers *within* a wallet's credit at an honest node. They took all of what it may forward again in a round, so an honest transfer whose first two leaders censored it waited until its own node led:
56, 39 and 76 s among 64, for 5 (`scenarios/crowded/renewals`, seeds 1 to 3). Half of that allowance now goes first to transfers that can run, and the waits are as with no attack.

**Left open.**

- Credit counts nonces, and not fees. Whoever has paid for two full slots at the least fee may claim any fee for four slots' worth, which is more than a room. If it then voids them, its credit is gone in two slots.
- Parked transfers can still crowd out the renewal of another wallet's later nonces, if those cannot run at that node.
- A wallet's next nonce is always earned, and costs nothing if it expires before the leader's round. That takes a funded account for each place.
- A validator can take a wallet's credit at a leader with forgeries in its name, for one batch, and is then distrusted.
- A node still forwards its clients' runnable transfers by the fees that they claim, at 22,000 a second.
- Not run: 399 claimants among 1,200, outsiders that void their transfers (a test of the pool has them), and real nodes.

## Memory in a long stall

`tessel-lab drill scenarios/crowded/long-stall`, on six cores that builds and a second drill shared. The target is 256 MB, and **it is still missed.**

**The report missed the peak.** It ended with the load, 4 s after the heal. The peak comes 10 to 20 s later, when each leader's room for peers has filled too. It now includes the drain.

In jemalloc's profile the fullest node had 276 MB allocated, and up to 361 MB resident. Over the four nodes' peaks, the pool took 85 to 115 MB, of which the index of what is not earned was about 6.
The state and its versions took 65 to 80, waiting requests 27 to 30, and bodies and shards 11 to 18. The lab's recorder was not among the twenty largest.

- The allocator has one arena, and returns freed pages after 1 s, for 10. That alone gave about 296 MB. In the healthy first 10 s of two pairs of runs, the p99 wait was 50 to 60 ms longer with it, and processor time
  4 to 8% more. That may be noise, and was not measured on quiet cores.
- A waiting request no longer takes room for four: 13 MB less.
- The pool's entries are boxed, its keys and ranks are packed, and it finds an id by its first eight bytes: about 25 MB less, by counting.

| Seed | Before, sampled each 3 s: in the stall / with the drain | After, the same | After, the report's peak |
|---|---|---|---|
| 8102, used while building | 252 / 364 | 196 / 266 | **280** |
| 9301 | 250 / 353 | 197 / 264 | **267** |
| 9302 | Not run | 197 / 273 | **276**, and 323 with the allocator as it was |

**Not chosen:** room for 27,000 of the peers' transfers, for 80,000. One run with seed 8102 peaked at 244 MB and held every promise. But it lowers a capacity, and no other crowd was run with it.
Not tried: leaving the id, the chain and the sender's address out of each entry, which would save about 15 MB, and smaller nodes in the state's tree.
