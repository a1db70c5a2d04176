# 157. A state in wide nodes

## The problem

Once signatures were cheap, a block of 2,000 took 21 ms, of which 16 were the state's. In a real validator, finding addresses alone was a tenth of all time. A look-up followed 13 pointers to a bucket and 17 to an account,
and on these virtual machines most of those miss the cache. An account took 106 bytes.

## Options

| | |
|---|---|
| Flat arrays, changed in place, with overlays | A sketch took 1.1 µs a transfer for 4.7, in blocks of 50,000 and with no overlays. But the pool, the API, rival blocks, the snapshot's writer and 1,200 simulated nodes each hold a version, for as long as they like. Each would need a lock and a chain of differences that grows while it is held. Not built |
| Nodes with 16 children | Copying one counts a reference on 16 cold cache lines. Not built |
| **Leaves of 32 accounts under nodes of four** | Still immutable, with the same root, the same interface and nothing new on the disk. So crashes need no new argument |

Addresses never change, so they lie apart, in segments that all versions share. A leaf has 32 balances and nonces and six hashes, and fits the allocator's class of 768 bytes.
The directory has 16 children a node, and keyed fingerprints of 32 bits. A block's accounts are fetched 128 at a time, a level at a time, so that the waits overlap.

## Results

`cargo bench -p tessel-ledger --bench block`, medians in ms on one thread, with real signatures. The machine was shared.

| Transfers | Old, four runs | Wide nodes, two runs | With the addresses read early, three runs |
|---|---|---|---|
| 2,000 | 20.8 to 22.8 | 14.4, 16.6 | 12.3 to 14.0 |
| 25,000 | 151 to 164 | 97, 100 | 90 to 118 |

**The targets for 100 million accounts were missed.** [The results](runs/crowding.md#a-hundred-million-accounts) have the figures. The state takes 7.0 GB for 10.5. But a start took 32 s where we wanted 8, and 9.6 GB where we wanted 8.
One thread reads and expands the snapshot. And the replay copies most leaves while the snapshot's state is kept, to go back to if a body is damaged.
Reading chunks on all cores, and adding the replay's sums to them before anything is hashed, should mend both.

At 10 million a start fell from 5.2, 5.8 and 6.0 s to 3.9, 3.8 and 3.8, by three changes that were timed together: sorted postings for a hash table, one zstd context for a thread, and the early reads.
Huge pages gained nothing: 28.7 ms a block for 29.7, and 5.6 s a start for 5.0.

**Joining 100 million was not built or tried.** By reading, it still fails. Its 6.25 million pages are about 9.4 GB with their paths, or 380 s at 200 Mbit/s. A download that takes over 128 s counts as stalled,
and is then left for the next snapshot, which comes every 256 s. It wants one path for a whole chunk, and a download that keeps its addresses when it moves to a later snapshot.
