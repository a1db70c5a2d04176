# 436. A receipt from 64 transfers, and readers by kind

## The problem

A look-up by id expanded and hashed its whole block, so a node gave 400 a second. Readers were shared by client, so 500 clients who looked up receipts left another 1 proof of its balance a second.

## Finding and proving one transfer

| Option | Cost | Why or why not |
|---|---|---|
| A larger cache of blocks | About 300 bytes a transfer | 64 MB would hold 7 s |
| Positions in the index | A new format for every run | The body must still be read whole, for the nonces |
| The roots over groups of 64, as statements had | An estimated 0.3 ms | The same, and nothing says which group |
| **A guide: those roots, each group's offset, two bytes of each id, and each nonce** | 4 bytes a transfer | One group of the body is read, and checked against its root |

A node that keeps statements has the guides in its spans. Any other makes one at the first look-up in a block, for the old 5 ms, and keeps 64 MB of them. So a validator does nothing for blocks that nobody asks about,
but look-ups that are scattered over its whole day are no quicker than before. A client that sends over 64 transfers of one block again has that block read whole, which is still cheaper.

## Sharing the threads

A pool for each kind of work would have let readers take every core. Instead three threads serve seven kinds, by the time that each has had, and no kind holds over two. Within a kind, clients take turns as before.

The old limit of three blocking threads was thought to reserve one for signatures. It did not, since tokio has one queue. It is gone, and each user bounds itself.

## Runs

Node and clients shared three cores. Each build ran once, in turn, on 20 s of blocks at 30,000 transfers a second, among 2 million accounts.

| A second | 71f73975 | Now |
|---|---|---|
| Receipts by id, for 64 clients | 389 | 12,889 |
| One client's proofs of its balance, beside 500 who look up receipts | 1 | 465 |
| The same beside 500 who read statements | 218 | 5,847 |
| Pages of ten entries | 320 | 566 |

Among 100 million, with a minute of blocks and every receipt verified on the same cores, `--bench serving` had 7,442 receipts a second, and 1,131 proofs beside them.
Its first version showed 563, which was the client checking a certificate for each. A cold cache and an index of a whole day were not measured.
