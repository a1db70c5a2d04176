# B2060. Once many wallets had paid an order, a node never got the state

**Found by** three independent tests, of the limits, the ledger and the operator's tools, by a model.

**How it showed.** Among 400,000 wallets that had each paid an order, a new follower needed 305 s, or never finished if it was 100 ms away. A validator that the chain needed stalled it for 31 s. The log said `accounts_percent=100` all the while.

**Cause.** Every part took an account for a few bytes.

- Each account's numbers took a request of their own, and a follower has 16 calls open. A large account's came 256 to a request.
- A follower asked for chunks with settings by their pages. The pace, the weights, the progress and the count of snapshots to keep all left settings out.
- A peer read and hashed all of a chunk's numbers for any of them, and cached eight chunks.

**Fix.** [Entry 740](740-bundles-of-orders.md) has the design and the figures.

- The numbers come in bundles, which span accounts. Those that the node has already are not fetched.
- The pace, the weights, the progress and the snapshots that are kept go by bytes. A follower takes whole chunks.
- A store holds the records of chunks with many numbers in memory, shared with its state, for as long as it keeps their snapshot.
- A peer that calls a chunk's balances too long, and so has it fetched by pages, is found out when those come.

**What it costs.** A new kind of request and answer. From peers of 0.4.0 the numbers come no faster than before, and a second later. A kept snapshot holds in memory what has since changed of the large accounts.

**Test.** `b2060_…`, in the replica's `sync`, the ledger's `used` and the store's `settings`.
