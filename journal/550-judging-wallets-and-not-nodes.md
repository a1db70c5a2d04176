# 550. Judging wallets and not nodes

2027-01-10. It mends the slow recovery, and pays less when processors are far too slow for the load. The simulator's figures below spoke against it, and [real processes](407-terms-and-a-lost-region-among-1200.md#a-stall-on-one-machine) then decided for it.
*The branch* is the design as it is now.

## The problem

The defence against junk had [twice turned on honest nodes](404-defending-the-lanes.md#junk). After a stall, wallets whose transfers enter at many nodes still recover slowly, and B1498 and B1499 are open.
A table of scenarios in the simulator also found **B1540:** offered twice its capacity by such wallets, a chain pays a third of its capacity by the end, and breaks `NotLost`.

## The options

| | Verdict |
|---|---|
| A packer holds back a nonce whose predecessor is in no lane | Not built. If a wallet's nonces enter at distant nodes, each waits for the last to be spread and checked. By estimate that is five a second. And one rival still voids a run that could be paid |
| Each wallet has one lane for such nonces | Not built. One lane's quota then bounds a wallet, and nodes that disagree about a lying packer fall back to the first option |
| Lanes are never strict | [Tried before](520-a-second-reading-of-the-lanes.md), and recovery still took 32 s. So most of the slowness is the pool's: in crowded lanes a nonce whose predecessor is at another node goes only once that is final |
| **A window for each wallet** | Built, as below |

1. In crowded lanes, a nonce behind a gap goes within twice what its wallet has paid in the last second and a beat.
2. Lanes keep to their even shares only while the last block was full.
3. What a block with room has left out goes again after half a slot, and not when its batch expires.
4. A strict lane takes a wallet's next transfer, and three for each that the wallet lately paid, from any node. It answers that the rest are early, and the pool sends them as the wallet's credit grows.
   Each node also has a small allowance, for other transfers and for copies. That mends B1498 and B1499.

## What each gains

Seven simulated validators on `world`, seed 71, one run each, with `scattered` traffic. A stall is a partition of three against four, from 6 s. The figures are p99 waits in s.

| | Stall of 14 s, 1 MB, 1,500 a second, 60 wallets | The same, 2,000 wallets | Stall of 3 s, 2 MB, 3,000 a second | 3,000 a second for 24 s on 0.5 MB |
|---|---|---|---|---|
| 5990b580 | 49,104 of 60,000 paid | 27.6 | 7.1 | 52,789 of 72,000 paid |
| Rule 4, and a window of a quarter of the pool's credit | 19.5 | 19.8 | 8.4 | 37.8 |
| An eighth | 22.1 | 22.0 | 11.8 | 35.4 |
| Half | 18.5 | 19.4 | 7.4 | 67,218 paid |
| Rules 1 and 4 | 18.5 | 18.7 | 7.4 | 35.1 |
| And 2 | 18.5 | 18.7 | 7.5 | 31.0 |
| And 3 | 17.7 | 17.0 | 5.0 | 28.6 |

The pool's credit remembers four to eight seconds, so no part of it suits both a stall and an overload. Halving what a node may have on its way changed nothing.
Rule 3 matters because after a partition each leader lacks the other side's batches, which are repaired at a quarter of a quota. Rule 4 was not run alone.

## The table

Seed 71, p50 / p99 in s. Rows with a star were run again after a later change to the window's start or the allowance, and give that run. The others were not.

| | 5990b580 | The branch |
|---|---|---|
| Ordinary load among 26, scattered nonces among 16, two wallets at every node, each transfer at three nodes, all load at two nodes, money spent as it comes | p99 0.67 to 0.89 | The same figures |
| One block of 2 MB in a slot, 3,000 a second | 2.6 / 7.4, longest 8.1 | The same |
| A payroll of 30,000 on 2 MB: its last, and others' p99 | 4.6, 1.19 | 4.6, 1.16 |
| The four columns above* | Unpaid, 27.6, 7.1, unpaid | 16.6, 16.5, 6.2, 30.8 |
| Stall of 14 s on 8 MB, 6,000 a second | 7.1 / 19.3 | 5.7 / 16.7 |
| Stall of 8 s on 32 MB | 4.3 / 13.0 | 3.8 / 12.8 |
| Stall of 8 s among 26* | 4.9 / 13.0 | 2.5 / 11.6 |
| Stall of 20 s, each wallet at one node | 10.3 / 21.9 | 10.4 / 21.9 |
| Twice the capacity, each wallet at one node: higher bids | 1.3 / 1.9. Blocks are full, and all is paid | 1.2 / 1.8 |
| Nine hostile packers, 4 of 13 | p99 0.8 to 3.1 | Within 0.05 |
| `flood_parcels`* | 0.53 / 0.84, 3.2 Mbit/s | 0.54 / 0.77, **3.6 Mbit/s** |
| The same, and a new payroll of 5,000: its last* | 1.9 | **2.1** |
| The same and a stall of 8 s* | 5.3 / 15.1 | 3.0 / 10.9 |
| `squat`* | 0.54 / 0.80, 2.2 Mbit/s | 0.54 / 0.78, **3.9 Mbit/s.** Not traced |

With slow processors single runs differ widely, so these have several seeds, and compare 71b36f9f with the branch on top of it.

| | 71b36f9f | The branch |
|---|---|---|
| Ten validators, `slowdown` 11, hosts `shared`, `real` clients, 3,500 a second, a stall of 2 s: p99, seeds 71 to 74 | 4.7, 15.7, unpaid, unpaid | 10.8, 5.2, unpaid, 11.8 |
| The same with `slowdown` 9 | 7.1, 5.2, 8.2, 3.9 | 8.7, 5.1, 8.0, 3.9 |
| Seven, `slowdown` 30, `transfer_ns` 8,500, 6,000 a second for 16 s and 30 s to drain: thousands paid of 96, seeds 71 to 73 | 94, 96, 89 | **76, 78, 75,** and `NotLost` breaks in each |
| The same, scattered | 76, 94, 96 | **72, 65, 65,** and `NotLost` breaks in two |

The last two rows kept it out at first, since slow hosts are what limits a chain of 1,200. The source is also 59 lines longer, and not shorter.

Most of that loss is rule 1's. Where checks lag, lanes count as crowded though blocks have room, and a nonce that is sent ahead seems to take scarce checks from one that can run.

| Thousands paid, seeds 72 and 73 | Each wallet at one node | Scattered |
|---|---|---|
| Without rules 3 and 4 | 73, 88 | 75, 81 |
| Without rule 3, and rule 1 only while blocks are full | 80, 92. No promise breaks | 96, 96 |
| The same without rules 2 and 4 | The same figures | The same figures |
| Rule 1 only while blocks are full, and rule 3 only while lanes are not crowded | 82, 77 | 82, 96 |

The last keeps most of the gain: the first table's columns are 17.5, 18.1, 6.3 and 30.8. The second is the one to go on from. It was not run on the rest of the table.

Some tests changed with it. Those of B1496, B1498, B1499 and a node with no room now count by wallet.
Two tests of the pool that had a nonce one behind a gap wait in crowded lanes now use one that is five ahead.

## What is left

**B1541.** Among 1,200 at 30,000 a second, one lost round was followed by 20 s of short blocks. Of the transfers that were due from 64 to 72 s, the median wait went by the wallet, and hardly by the node:

| A wallet's transfers in those 8 s | 1 | 8 to 31 | 128 to 511 | 2,048 to 8,191 | More |
|---|---|---|---|---|---|
| Median wait, s | 2.8 | 4.2 | 5.9 | 12.0 | 13.9 |

So busy wallets are held up. Clients also sent 2.1 million copies of 1.2 million transfers. No simulated run showed the same, so the cause is a guess: a wallet's parcels wait at packers whose checks lag, and a crowded pool's pace shrinks whenever packing takes over half a second.
A lagging packer also states its backlog by its whole quota, though it keeps to a sixteenth.

B1485 and B1490 were not worked on. **B1542:** a liar can fill honest lanes with junk until they turn strict, which is about three seconds in thirty. A transfer that reaches three packers at once is spread three times in both designs.
