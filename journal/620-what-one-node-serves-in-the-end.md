# 620. What one node serves, and 500 million accounts

2027-01-10. This follows [entry 558](558-what-one-node-serves.md). The targets are for one node with four cores and 200 Mbit/s, at 30,000 transfers a second.

**The node, any follower and the clients shared four cores** of a busy machine, on loopback, in a chain of one validator. There were 2 million accounts unless a row says otherwise.
*Now* is edef8cbb with [the compact form](621-a-compact-form.md), which landed as 4b9bec79. Rows that name an entry were not measured again. In the column of 71f73975, a star marks a run in turn with the present build, and the rest are from the trial that set the targets.

| | 71f73975 | Target | Reached | On | Verdict |
|---|---|---|---|---|---|
| A recent balance among 100 million | 20 s | 10 ms | 11 ms, and 107 ms a minute back | 558 | Missed by 1 ms |
| The SDK's statement, over the command line's | 48 times | 3 | 2.6 | [435](435-an-old-balance-from-one-range.md) | Met |
| Receipts by id, a second | 400 | 5,000, and nobody starves | 10,301, beside 860 proofs | 558 | Met |
| Wallets a second | 2,500 | 8,000, with 20,000 waiting | That over HTTP/2. With a connection each, beside 14,000 | 558 | Met as far as 20,000 open files allow |
| Watchers | 4,100 | 20,000 | 19,000, at 11,400 transfers a second | 558 | The same, and not at the peak |
| A follower as a gateway | Half were paid within 20 s* | The peak, within 0.1 s of a validator | All, with a p99 of 0.32 and 0.33 s against 0.26 and 0.28 | Now, twice | Met, with no limit on the link |
| Followers | 1.48 times the bodies | 1.15, and four deep within 1 s | 1.06, and 0.24 s | [496](496-followers-that-feed-followers.md) | Met |
| Bulk, by a stream | 61 to 64% of 60,000* | 60,000 | All, with a p99 of 0.45 to 0.52 s | Now, three times | Met |
| Bulk, in batches, as the SDK sends | 46 to 48% of 20,000* | 60,000 | All of 20,000. Their bytes allow 28,500 | Now, three times | **Missed by half** |
| 50,000 bad signatures a second | 7 s at 14,000 | Under 1.5 s | A p99 of 0.25 s | 558 | Met |
| Capacity among 100 million | 39,000 | 100,000 | 60,000 for 15 s, with a p99 of 0.65 s. Offered 80,000 it paid 50,500, and offered 100,000, 42,000 | Now, once each | **Missed by 40%** |
| Catching up among 100 million | 60,000 | 150,000 | 216,000, by a follower over the link, after the load had ended | Now, once | Met |
| A validator's vote after a minute away | 17 to 26 s | 10 s | | | **Not measured** |
| Joining at the peak | | Twice the link's time | 61 s where the link needs 37, among 10 million | edef8cbb, once | Met, and not measured among 100 million |
| An hour at the peak among 100 million | 15 minutes | Flat memory, and no wait over 2 s | Five minutes only. All were paid, with 8.2 to 8.9 GB, but waits reached 16.7 s | Now, once | **Missed** |
| A store that is larger than memory | | A figure | | | **Not measured** |

[Bodies are bounded by the disk](555-bodies-that-fit-the-disk.md), and [a checkpoint makes receipts small](556-small-receipts.md).

- **An overload lowers what is paid.** The client that offered 100,000 used the node's cores, and sent again what was refused. We did not trace it.
- **A gateway needs its cores.** The first run shared them with a compiler, and the follower passed on 14,700 a second, with a median wait of 10 s. We had thought that idle priority made the compiler harmless,
  but the kernel shares cores between sessions first. That run is left out above, with one of 71f73975 and one stream (a p99 of 0.51 s) that followed it. Alone, validator, follower and client took 0.9 cores each.
- In joining, the snapshot now comes at the link's speed from the start, which shows the gain of [B1550](557-joining-under-load.md): 61 s for 76, though with one more core. The blocks since still come at half the link's speed.

## B1790: long waits in the fifth minute

`MINUTES=5 cargo bench -p tessel-node --bench serving -- PROGRAM 100000000 soak` ran once, at 30,000 a second. The hour was not run.

| Minute | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Median wait, in seconds | 0.19 | 0.19 | 0.21 | 0.24 | 12.9 |
| Longest | 0.39 | 0.35 | 1.0 | 4.8 | 16.7 |
| Memory, in GB | 8.24 | 8.24 | 8.24 | 8.23 | 8.89 |

**The cause is not known.** The first snapshot is due after 256 s, and is a whole one, which takes a core for about half a minute. But waits began to rise before that, and other work shared the machine's disk.
The client also signed on the node's four cores, and a backlog drains slowly there. Next, run it with the node on cores and a disk of its own.

## 500 million accounts

`cargo bench -p tessel-node --bench accounts -- 500000000` ran once at edef8cbb, on four cores. It drives the ledger and the store, and is no whole node: it has no signatures, API or rounds.

| | 200 million, in 558 | 500 million |
|---|---|---|
| Memory, at most | 15.4 GB | 39.3 GB |
| A whole snapshot, on one thread | 63 s | 170 s, and about 16 GB |
| A start from cached files, with 2.5 million transfers after the snapshot | 19.6 s | 51.6 s |
| Admitting, cutting, executing and freeing, for each transfer in blocks of 2,000 | 3.9, 5.2, 7.2 and 1.5 µs | 5.1, 8.7, 10.9 and 2.5 µs |

Memory and the start are as 558 had calculated. We had expected only a little more for each transfer, and it is half as much again.
One after another, the four steps allow 37,000 transfers a second, and executing and freeing alone 75,000. So the peak fits with little to spare, by calculation.

Beyond that, each 100 million more take 7.7 GB and 10 s of a start. A billion need a machine of 96 GB, and a start of nearly two minutes, which is a case for a standby.
Past the memory of one machine, the leaves would have to be on disk and be fetched while a batch is checked. Accounts' numbers end at 4.3 billion.
