# Snapshots in layers, and why blocks' changes are not logged

**The problem.** Snapshots were records in the database, with a patch for each chunk. As files, they still have to cost what changed, to be read by chunk for peers, and to give their room back.
At 100 million accounts a whole one is 4.8 GB. And a write waited for the last snapshot if that was still being saved.

| Option | Cost, calculated |
|---|---|
| A whole file each time | 25 bytes a transfer with 400,000 accounts, and 6,000 with 100 million |
| Rewrite a 32nd of the chunks whole each time, so that old files can go | 150 MB a snapshot at 100 million, even on an idle chain |
| A base and deltas, with a new base when the deltas outweigh it | Up to hundreds of reads for a chunk, on a large state with little traffic |
| **Layers, each merged with those above it once they are twice its size** | At most 12 reads. The base is rewritten only when the rest is twice as large |

A merge is no separate job: the next snapshot is simply written against fewer layers. The old accounts are read from the files, since keeping the last state in memory could double the ledger's size.
So a snapshot still reads each chunk that changed, as before. The roots of unchanged chunks are no longer written each time, which was 12.5 MB at 100 million accounts. That size was not run.

Footholds are the same layers in a second list. If states come faster than they can be saved, all but the newest two are passed over, and no write waits.

## B37: logging each block's changes was measured, and not built

When a long stretch becomes final, each of its blocks is executed again, since its report needs its state and its transfers' ids. The idea was to log the changed accounts with each block, and apply those.
For a block of 3,000 transfers among 400,000 accounts, in the release build on a busy machine, the mean of 29:

| Step | ms | Spared by logged changes? |
|---|---|---|
| Decoding the body, and the arithmetic | 1.0 | Yes |
| Hashing the tree of accounts | 32.9 | No |
| The ids and their tree | 4.7 | No |

So it would spare 3% of the wait, for about 25 more bytes written for each transfer. What would help is to hash the tree once for many blocks, which needs reports that come without a state of their own. That is the replica's business, and B37 stays open.
