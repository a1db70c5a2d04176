# Whoever holds most gives way

*First written on 2027-01-05.*

**The problem.** Every limit of the API was first come, first served, with a ceiling for one client of half the total, or none. So two
addresses could hold all connections or all waiting seats, and 48 connections could reserve all buffers by announcing a batch each. Reads of
the history queued in one line, where a search of 16 blocks was one job. Behind a proxy all clients had one rate.

**Why the tests missed it.** They had one client, and required that it be refused when the node was full. The flood benchmark
measured votes, and no honest client.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not, or why |
|---|---|
| Lower ceilings for each client | It takes more addresses, and an exchange can no longer use an idle node |
| A timeout for each way of holding | The attacker opens another connection, and honest streams are idle too |
| Evict one seat, or one buffer | Gentler. But what a client that does not read holds is in its connection's write queue, and only closing that frees it |
| **Close the largest connection of the largest client** | One rule for connections, seats and bytes, in `quota.rs` |

What clients wait for, and do not hold, has the same rule in another shape: `queue.rs` is one fair queue for signatures, old transfers and
the readers. Turns at the readers go by the time used, and a search is now 16 turns.

- **The victim must hold over twice what the asker does.** Otherwise three exchanges in a stall would close each other's streams in turn for ever.
- **A new connection always gets in,** since only its request says whether it is a health check, or which client a proxy speaks for.
  That replaced the 64 spare connections for saying "busy", which an attacker could fill too.
- **An evicted connection is polled once more,** to say why. A grace period would let slow readers keep memory beyond the limit.
- **A block's JSON takes room once** but counts in full against each reader. Charging each would refuse the seventh follower of a full
  block, and charging only the first would make holding it free for the rest. The two blocks in the cache are now outside the limit, 16 MB at most.

**A wrong guess.** A body's bytes were at first also charged to the rate, and then a batch could be refused for the cost of its own arrival.
