# 405. Lean lanes among 1,200

2027-01-10.

## The question

Blocks, wake-ups and nodes that are behind have all become cheaper in benchmarks since [402](402-lanes-among-1200.md). Last time such gains did not show on the shared hosts.
Do they now, and does the chain beat 71f73975 on the same hosts? That takes 240 hosts, since one machine cannot run 1,200 processes at these rates.

A second set of hosts asks whether the collapse that the first showed is mended, what a slow validator's declining its turns gains, and what a lost region costs.

## The runs

Each figure is from one drill of `full-lanes`, in which the load rises in steps, and the last step lasts for 26 s. Waits are p50 / p99 in ms. Distance alone needs 415 / 623.

| Transfers a second | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|
| **First hosts.** Lanes at 43c33ffa ([table](runs/reports/71-lean-lanes-first.md)) | 852 / 1,825 | 869 / 1,468 | 2,050 / never | Collapsed |
| 71f73975 | 936 / 1,502 | 1,480 / 3,496 | | |
| The skeleton | 809 / 1,071 | 805 / 1,060 | | 877 / 1,396 |
| **Second hosts.** Lanes with the mends below ([table](runs/reports/72-lean-lanes-second.md)) | 769 / 1,070 | 859 / 1,475 | 948 / 2,142 | 1,387 / 3,671 |
| The same, and slow validators decline their turns ([table](runs/reports/73-slow-validators-decline.md)) | 765 / 1,046 | 864 / 1,284 | 923 / 1,440 | 1,522 / 5,385 |
| The skeleton | 762 / 999 | 770 / 1,004 | | 838 / 1,389 |

In both sets the median host lost 3 to 8% of its time to other tenants, a tenth of them over about 30%, and the worst about 70%.

**The second set's waits lack a tenth of the transfers.** The records of five hosts were too large to be fetched with the rest, and I noticed only after the hosts were gone.
So its tables count their transfers as "without a receipt", the waits are of the others, and the checks of promises could not see those hosts. The blocks themselves show that 30,000 a second were paid. Next time, fetch after each run.

**The chain now pays 30,000 a second among 1,200, and misses the second by far.** At 10,000 it beat 71f73975 on the same hosts, and at 3,000 one lost round gave it the worse p99.
All three runs with steps broke `Recovery` and `NotLost`: at the top step the slowest hosts fell behind and stayed there, with what they had accepted. No promise of safety broke.

Frankfurt died and returned at 10,000 a second on the second hosts ([table](runs/reports/74-lanes-lose-a-region.md)). Every promise held. The last returner voted after 18 s, against a target of 10.

| Before | As it dies | While it is down | As it returns |
|---|---|---|---|
| 826 / 1,444 | 1,387 / 2,774 | 1,077 / 1,823 | 1,002 / 2,195 |

`sabotage` was not run among 1,200.

## The collapse

On the first hosts one round was lost at 20,000 a second. Parcels that waited then bounced from lane to lane, so a wallet's nonces were packed out of order, and the later ones were left over.
The new [defence against junk](404-defending-the-lanes.md#junk) took that for an attack, and gave honest nodes almost no room. That kept out the very nonces that the rest waited for.
No small run had shown it, because none lost a round under such a load. A stall in the simulator then showed it too. The mends are in entry 404, and were not measured one by one.

## Where the time goes

These are of the second hosts, without declining. A stage's three figures are the ms from the cut until half, 90% and the last of the validators reached it, in the median block.

| | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|
| The header leaves its leader | 9 | 13 | 23 | 77 |
| The block is valid | 72, 141, 518 | 106, 163, 2,220 | 124, 199, 4,674 | 222, 313, 21,053 |
| It is final | 510, 569, 743 | 540, 594, 1,294 | 583, 641, 1,625 | 715, 772, 6,076 |
| It is reported | 516, 578, 1,081 | 546, 604, 2,410 | 591, 653, 4,725 | 729, 788, 21,067 |
| The median host computes, is in the kernel, and is idle, % | 11, 11, 71 | 16, 15, 61 | 23, 20, 48 | 32, 28, 31 |
| A validator's processor time, ms a second | 122 | 169 | 236 | 321 |

At the peak a validator spends 92 ms a second on signatures, 101 on datagrams, 45 on blocks and 37 on its core thread. On other hosts the skeleton needed 193 in all. Five validators share four cores, so a host that loses half of its time cannot keep up. Those hosts are the last ones.

## What stands in the way

1. **Slow leaders and lost rounds.** A lost round costs about 2.4 s, so one in a step sets its p99. Letting a validator that knows itself to be slow decline its turns cut the p99 at 10,000 and 20,000, and raised it at 30,000, in one run each.
   That is too little to change a rule on, and it has no transcript yet, so it is not in the product. [Terms](425-terms.md) are the other answer.
2. **The leader's own work.** At the peak the header leaves 77 ms after the cut, and 317 at the p99, because the leader makes the whole block first.
3. **Datagrams.** They cost as much as signatures.
4. **The slowest hosts** cannot follow the peak, and keep transfers that they had accepted.
