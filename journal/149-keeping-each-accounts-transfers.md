# 149. Keeping each account's transfers

## The problem

To list one account's day, a user had to download the chain's: 70 GB. The target is 1,000 verified entries in a second, at five blocks and 10,000 transfers a second, however long the chain.
I first took finding the transfers for the hard part. It is the cheapest of three.

## Finding the blocks

| Option | Bytes for each transfer | Why or why not |
|---|---|---|
| Two keys in an LSM tree | 24 kept and 145 written, by an earlier sketch | The store has just left that engine |
| A link from each transfer to its parties' last | 12, by the same | Links are made only forwards from a complete table, but nodes start from snapshots and fetch old bodies later. A date needs a walk from the newest entry |
| Bisecting saved balances, since nonce and balance together only grow | None more | It cannot see a transfer of 0 |
| **A second [index of sorted runs](92-an-index-of-sorted-runs.md), by address** | 9 | Merging, pruning, damage and rebuilding are written and tested already. It needed only a search by range |

A block that the index does not cover counts as a hit, and is read. So the index only saves time, and no state of it gives a short list.

## Proving a transfer

A path needs the block's tree, at an estimated 2 ms for 2,000 transfers, or 2 s for 1,000 blocks. To keep the trees takes 64 bytes a transfer, nearly doubling the store.
Keeping one level, the root over each 64, takes half a byte, and an entry then cost the node 0.3 ms, with the reading of its body and the JSON.

## Proving an old balance

The store has only the latest states. Every version of the state's tree would take hundreds of bytes a transfer. So all balances and nonces are saved now and then, about 2 MB for 400,000 accounts.
An old state is the next saved one with the blocks between taken back, hashed whole. Building goes backwards for the same reason, so one routine serves new blocks, old stores, late bodies and damage.

With a state saved every four transfers for each account, one balance took 0.20 to 0.45 s, and a statement needs two. That was the largest cost, so they are now saved twice as often.

**The limit:** this goes with the number of accounts. At ten million a statement would take several seconds. The next step would be to save the tree's upper levels too, and let a client ask at those heights.
One old state is hashed at a time, so that receipts always have a reader left.

## Runs

`cargo bench -p tessel-node --bench statements -- BLOCKS`, in ms, three times each. Node and client shared the cores, the disk was shared with other work, and the page cache was warm. No build had link-time optimization.

| Case | 2,600 blocks, 8 cores to itself | 1,400 blocks, the same | 1,400 blocks, load average over 90 | 2,600 blocks, load average 55, states saved half as often |
|---|---|---|---|---|
| 1,000 entries, one in each old block | 519, 471, 516 | 468, 461, 439 | 867, 586, 979 | 1,535, 1,337, 1,286 |
| One in each new block | 498, 526, 811 | 449, 452, 481 | 574, 1,031, 980 | 954, 980, 789 |
| Fifty in each block | 661, 680, 589 | 361, 616, 643 | 579, 385, 485 | 440, 420, 450 |
| A quiet account's whole life | 325, 301, 687 | 342, 282, 319 | 321, 335, 347 | 554, 524, 512 |
| A busy one's, of 50 for each block | 10,985, 9,731, 10,312 | 6,415, 5,789, 6,284 | 5,041, 5,754, 6,383 | 11,346, 11,308, 10,008 |

The last column also had the older state in memory, so the gain of saving more often was not measured by itself. Neither was a cold cache, a chain of over 5.2 million transfers, nor what the threads cost a voting validator.

Under the same load as the third column, `tessel history` took 1.7 to 2.5 s for 1,000 entries, and 0.8 to 1.0 s for none. That second goes into checking the keys of a genesis of 1,200, as in every command, so there the command misses the target.
It could remember a genesis that it has checked, as a node does.
