# Why a busy wallet fell behind among 1,200 validators

**The problem.** On real hosts, a wallet that sent 190 a second through one node waited 98 s after a minute, while all others
waited 5 s. Neither 16 validators nor the simulator showed it.

**The cause is the inbox's share.** Each peer may have 16 MB / *n* waiting for the core. Among 1,200 that is 14 kB, or ten datagrams of
transfers. A node forwards 32 at once, and the proposer's receiving thread posts up to 64 under one lock, so all but ten can be dropped however idle
the core is. A wallet's transfers are of use only up to the first that is lost. The repeats come after 0.5, 1.5 and 3.5 s, in bursts that are cut
in the same way. The simulator has no inbox.

**On one machine.** `tessel-lab drill scenarios/crowded/lost-slot` has seven validators, and one wallet at 600 a second. We built it with 1,200 in place
of *n* in `Queues::post` in `inbox.rs`, in `Allowance::new` in `pool/renew.rs`, or both. Each row is one run, and gives that wallet's p99 from 26 s after the lost slot.

| Inbox as for | Allowance as for | |
|---|---|---|
| 7 | 7 | 4.3 s |
| 7 | 1,200 | 4.3 s |
| 1,200 | 7 | never paid |
| 1,200 | 1,200 | 11 s |
| 1,200 | 1,200, and it also counts what clients lately sent | 36 s |
| 1,200, but a peer may borrow up to 1 MB while under 8 MB wait in all | The same | 4.3 s |

So the more a node sends again, the worse it does, until the inbox lends room. The transport's quota, 2,500 datagrams a second with 10,000
at once, is far from being reached. Nothing here was run with 1,200 validators.

**We then built only half of that.** The inbox got a least share of 50 kB, and did not lend, since the simulator showed no need: its core is never kept from a processor.
On 60 hosts, a wallet at 2,000 a second waited 17 s where others waited 3 (run 24). Block after block held exactly 238 of its transfers, which is 34 datagrams, or 50 kB.
A node turns to the next leader when a block arrives, and that is when the leader's host is busiest. The inbox now lends. Three drills on one machine, with the share of 1,200, did not show
the fault, so a test of the inbox counts what is lost. Colluders who keep 8 MB waiting at a leader can stop the lending.

**The allowance** was a wrong guess for this wallet, which had a record of being paid. It is a real limit for one that starts with a burst
and meets a dead leader: among 1,200 it would be forwarded again 64 at first, and twice as many in each slot after. So a node may now also
forward again as many runnable transfers as its clients lately sent in one slot.
