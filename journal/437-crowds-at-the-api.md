# 437. Crowds at the API: watchers, wallets and forgers

In each run below, node and clients shared three cores, and each build ran once. The machine allowed a process 20,000 open files, so **20,000 connections were not reached**. `cargo bench -p tessel-node --bench serving` has the same loads.

## Watchers

Each watcher searched the store for every block, so about 4,100 could stay even with more connections. The desk now looks each block's parties up among the watched addresses, notes the hits, and wakes only those addresses' watchers.

To hand each watcher its entries would be simpler, but 20,000 watchers of one busy address would then hold up the desk, and slow readers would hold memory. So hits are kept once for each block, up to 500,000, and a watcher that falls behind them searches the store as before.

| 19,000 watchers, each paid once, beside 10,000 transfers a second | Stayed | p99 from the beat | The API's processor time in 14 s |
|---|---|---|---|
| 71f73975 | 2,044 | 0.4 s | 11.2 s |
| Now, with the old limit on connections | 2,044 | 0.1 s | 5.0 s |
| Now | 19,000 | 0.1 s | 9.1 s |

Those times include taking the transfers in. What remains for a watcher is its balance every 5 s, which clients rely on: 12.5 MB a second for all.

## Wallets

A waiting wallet holds a connection, and there were 2,048. The default is now 24,000. A full quota searched all its clients for each new connection, which a flood could have used at that size, so it now keeps them in order.
19,000 watchers took 300 MB. Connections that fill their buffers may take about three times that.

A trusted proxy may speak HTTP/2. Each request then counts as a connection of its own client, with the same turns, limits and eviction, so no second set of rules is needed. Others may not, since frames are work that nobody is charged for.

| 8,000 wallets a second | Served | p99 |
|---|---|---|
| 71f73975, with nobody else waiting | 91% | 0.28 s |
| Now, with nobody else waiting, and clients that sign as they go and so fill the cores | All | 2.95 s |
| Now, signed beforehand, with 14,000 more waiting | All | 0.75 s |
| The same over HTTP/2, with 20,000 more waiting | All | 0.28 s |

A wallet still costs the node about 200 µs. No real proxy was tried over HTTP/2.

I first made wallets wait by a block every 2 s. Their answers then came in bursts, the quota overflowed, and only 55% were served. Among equals the oldest connection is evicted, and that is the one nearest to its receipt.
That rule keeps idle connections from shutting others out, so it stays, but **past the limit a node serves much less than at it.**

## Bad signatures

One bad signature has its group of 32 checked singly, and all clients shared one thread and each batch. A higher price would not help against more addresses, and more threads would only give the forgers more cores.
Now a client that has sent one in the last minute has its transfers checked on a second thread, in batches of their own, and by turns of equal time.

| 32 addresses offer 50,000 a second, beside an honest 3,000 | Honest transfers paid | p99 |
|---|---|---|
| 71f73975 | 32% within 20 s | 16.9 s of those |
| Now | All | 0.24 s |

The forgers still fill that thread, and it checked 11,000 of theirs a second. An address that is new can spoil one batch.

## Blocks that nobody waits for

I expected the desk's look-up for each transfer to show, and it does not. At a validator with 25 waiters a second, the API's threads took 0.18 s while 300,000 transfers went by, and the index 0.07 s.
The desk now rules most ids out by two bytes, and took 0.17 s, which is no measurable gain.
