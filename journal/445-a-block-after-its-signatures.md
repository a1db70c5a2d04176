# 445. A block after its signatures

## The problem

Among 1,200 a leader took 11 µs for each transfer from its cut to a signed header, where a bare chain executes in 0.7. The aim was under 3.
`cargo bench -p tessel-ledger --bench state` runs blocks of 7,000 transfers, with Zipf senders and payees among 400,000 accounts, on one thread.
It showed that the ledger's own part was already 2.5 to 2.9. Of its profile, 27% was hashing in lanes, 11% copying nodes, and about 8% transfers' ids, one at a time.

All figures are from three shared cores of a Zen 5, on which one program's time varies by half from minute to minute. So pairs were run in turn, or within one process.

## Each change by itself

| Change | Measure | Before | After |
|---|---|---|---|
| A group of eight accounts stays in the registers up to its root | ns for a group | 665, 707, 719 | 529, 468, 441 |
| Messages of any length in sixteen lanes | ns for a transfer's id, by `Transfer::ids` | 223, 245, 214 | 98, 133, 108 |
| | ns for a shard of 1 kB | 874, 1,020, 922 | 406, 565, 448 |
| | ns for a key of the store's index | 174 | 90 |
| Senders' nonces are listed by account number, with a quick hash | µs a transfer | 0.10 | 0.03 |
| Ids are sorted by four bytes | µs a transfer | 0.08 | 0.02 |
| Old states' nodes are reused | µs to execute, and to free | 2.97 and 0.18; 2.70 and 0.16 | 2.82 and 0.11; 2.61 and 0.09 |
| | The same among 20 million | 6.13 and 0.95 | 5.22 and 0.65 |
| The lanes alone, for shards | µs to cut 250 kB into shards | 890, 736 | 666, 405 |
| The lanes, and the erasure code uses GFNI | The same | 896, 877 | 582, 582 |
| | ms to rebuild 1 MB and check its root | 9.7, 9.3 | 6.0, 5.7 |

GFNI's own share of the last two rows is hard to tell from the noise. With the lanes alone, rebuilding 1 MB took 8.7 and 6.1 ms beside 9.7 and 7.0.
Old states are freed by a thread of their own. That saves no work, but takes 1 ms a block from the thread that votes, and 17 ms among 100 million.

## Together

| µs a transfer | 71f73975 | Now |
|---|---|---|
| Execute and hash, five runs in turn | 2.63, 3.46, 3.11, 2.72, 2.93 | 2.55, 2.21, 3.04, 2.54, 2.58 |
| List nonces, sort ids and free a state, the median run | 0.38 | 0.15 |
| Execute and hash among 100 million, one run | 10.8, and 2.4 to free | 8.5, and 1.5 to free |
| The most memory there | 7.0 GB | 7.4 GB |

In quiet minutes it took 1.8. The benchmark's loop still computes ids one at a time, and keeps its changes in a table with SipHash.
Among 100 million, 100,000 transfers a second would take one core for the state. No node was run at that size.

## What failed

- **Groups of four accounts** need a third fewer hashes, by counting. Executing took 2.90 for 2.73, and freeing 0.31 for 0.19, since there are more nodes to copy.
- **Larger slabs in the allocator** showed nothing beyond the noise, at 400,000 or at 20 million.

## What stands in the way of 0.7

- **The format.** A leaf has one account with its address, and a parent's 65 bytes take two compressions. A block needs about 210,000, at 20 ns each, which is 0.6 µs a transfer. The bare chain has four accounts in a leaf, and no addresses.
- **Versions.** A block copies about 6 MB of nodes into memory that is not in the cache, and counts references to their neighbours. That is about a third of the time, and it is what a busy machine slows most.
  Changing accounts in place would need every reader of an old state, snapshots included, to go through a list of differences.
