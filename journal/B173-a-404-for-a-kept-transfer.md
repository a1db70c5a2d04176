# B173. A node said 404 for a transfer that it had refused while behind, and still held

**How it showed.** A follower refused a transfer with `catching_up`. Once it ran, it counted the transfer as pending, said 404 to a look-up, and later got it paid. 2 runs of 2.

**Cause.** A node that is behind puts a transfer in its pool, to pass it on. The API learned what the pool holds only from acceptances.

**Fix.** The core's answer names the refused transfers that its pool has kept. A look-up of one says `catching_up` until the node has caught up, and then `pending`.
Dropping them would have been simpler, but then a node that is behind would stop passing them on.

**Tests.** Those named B173, in the node's `api` and the replica's `mempool`.

**Cost.** One search of the pool for each transfer that is refused like this. A look-up of a kept one waits its `wait_ms` before it says `catching_up`.

**Attacked.** An independent tester's eight restarts, with eight kinds of transfer, gave no wrong look-up. Of 31,600 that expired, none that was sampled still said `pending`.

**Found by** an independent tester of the core.
