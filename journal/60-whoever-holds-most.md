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

## Measured

`cargo bench -p tessel-node --bench crowd -- PROGRAM`: one real validator with the default limits on one core, a block a second, and all clients on
a second core of a busy machine. A stream pays 3,000 transfers a second, and for 15 s each other kind of honest request is made ten times a second, with no
retry. Attackers have loopback addresses of their own, but for the last row, where the benchmark plays the proxy. Each cell is the share served and their
p99 wait in ms, before (4ad34a8) and **after** (dfa6dac). Where there were two runs after, it is the worse.

| Attack | Stream | One payment | Feed | Follower's sync | `/health` | Peak MB |
|---|---|---|---|---|---|---|
| None | 100% 1,048, **100% 1,019** | 100% 1,001, **100% 946** | 100% 65, **100% 7** | 100% 56, **100% 7** | 100% 44, **100% 3** | 58, **60** |
| 50 connections send a batch's headers | 100% 1,042, **100% 1,029** | 100% 1,044, **100% 1,038** | 38% 66, **100% 17** | 2% 42, **100% 17** | 100% 38, **100% 9** | 58, **62** |
| The same send all but its last byte | 100% 1,034, **100% 1,026** | 100% 985, **100% 953** | 46% 78, **100% 13** | 2% 19, **100% 11** | 100% 30, **100% 6** | 118, **117** |
| Two addresses hold 2,048 idle streams | 100% 1,022, **100% 1,026** | 0%, **100% 956** | 0%, **100% 14** | 0%, **100% 11** | 0%, **100% 9** | 78, **97** |
| Two addresses take all waiting seats | 1% 1,004, **100% 1,025** | 6% 1,006, **100% 978** | 100% 13, **100% 13** | 100% 13, **100% 12** | 100% 6, **100% 8** | 60, **73** |
| Eight ask for failure proofs | 100% 1,029, **100% 1,034** | 100% 963, **100% 962** | 40% 2,027, **100% 128** | 30% 2,014, **100% 17** | 100% 12, **100% 7** | 73, **76** |
| A flooder behind the honest clients' proxy | 100% 1,024, **100% 1,018** | 81% 946, **100% 964** | 76% 11, **100% 12** | 76% 7, **100% 12** | 81% 3, **100% 8** | 59, **63** |

The short waits are noisy: tests ran on the same cores during the first rows of "before", so those show no gain in speed. So they did in a run of
an earlier build of this change, which served everyone too, but had p99s of 219 and 251 ms for the feed and sync behind the proxy.
The stream does not go through the proxy.

**Not measured:** full blocks, a stall, a real proxy, an attack on the look-ups of old transfers, and attackers with many addresses. Those get a share
each, so they can still have a client that needs more than its own evicted.

## What failed

The first attack on the seats sent 75,000 lines at once. Half were turned away before their signatures were checked, so it never filled the room,
and its row looked good for no reason. It now never stops, and the benchmark prints the evictions: 3 for the seats, 270 for the uploads and 1,192 for the streams.

At first one request for nearly all the buffers could evict clients that held little. Now nobody is evicted within its `1 / 2n`.

A body's bytes were at first also charged to the rate, and then a batch could be refused for the cost of its own arrival.
