# 186. Starting with a hundred million accounts, and joining them

2027-01-08. All figures are from four or eight cores of a machine whose load was 30 to 100.

## A start

[Entry 157](157-a-state-in-wide-nodes.md) left it at 32 s and 9.6 GB. Now the blocks since the snapshot are added up first, by batches of 8,192 accounts and with no sort. Each thread then reads a batch, adds its sums, and hashes it into a subtree.
Nothing is hashed or held twice. If the root is wrong, the start is done again in steps, to tell a damaged snapshot from a damaged body.

`cargo bench -p tessel-node --bench accounts`, with 2.5 million transfers after the snapshot, on four cores, alternately:

| Accounts | Before | After |
|---|---|---|
| 400,000 | 0.66, 0.56, 0.66 s | 0.31, 0.29, 0.21 s |
| 10 million | 3.2, 3.1, 3.5 s and 1.21 GB | 0.77, 0.78, 0.94 s and 0.86 GB |
| 100 million | 32 s and 9.6 GB, from entry 157 | **8.4, 9.7, 12.0 s** and 7.3 GB |

**The target of 8 s was missed.** The start took 25 s of processor time, of which hashing, the floor, was 5.5. Two small changes came after that run.
The benchmark has one layer, where a node that has run for long has several. And a kill during a snapshot's saving still makes two states, which may take 2 GB more.

The index was lent a whole state until the next snapshot, though it needs only addresses. That kept every replaced leaf: 9.3 GB at 100 million. At 10 million, memory after 1,280 blocks fell from 1,014 to 738 MB.
Huge pages gained nothing at a start, and 3 ms of a block's 20 in one trial, for 60 MB. They stay off.

## Joining

| What stood in the way | Now |
|---|---|
| A sixteenth of the pages had to come in two slots | A stage has 8,192 pages at most |
| Peers dropped a snapshot within 256 to 512 s | They keep one more for each 34 million accounts |
| A page's path was as long as its accounts, and the two overflowed a datagram | Two pages of an answer have whole paths, and prove their chunk's root to the rest |
| A follower's sixteen calls brought a chunk each: 5.7 million accounts in 100 s, and no headers meanwhile | A call brings sixteen, and states have calls of their own |
| Each review listed 131,072 wanted pages. A starved core thread then dropped a fifth of the pieces, and the download all but stopped | It lists 16,384 |

Reading had shown the first three, and only real processes showed the others. To keep a snapshot while anybody reads it would let a colluder choose which.

| Joiner, once each | From its first answer until it ran | |
|---|---|---|
| A follower of one validator, 100 million accounts, at the pace of 200 Mbit/s | **318 s:** 245 to fetch, and 60 to restore and save | **The chain was all but idle,** because of [B380](B380-seats-full-of-gaps.md). Saved pages were deleted as they came, for want of disk. It was before the last change above |
| A validator among four, 34 million, under 10,000 transfers a second | 115 s | It had the genesis's addresses, and so fetched only balances |

The serving node took 7.3 GB. The follower took 14.5, since it held the genesis's 100 million too. Payments touched only the first 400,000 accounts.
**No validator has joined 100 million, and short pages have had only unit tests.** By the sizes it takes 260 s from seven peers or more, and over 500 s from three, whose rations then bind.
