# 128. A drill that explains its wait

2027-01-08.

**The problem.** A prototype that gave 16 validators a p99 of 0.78 s at 10,000 transfers a second gave 1,200 one of 3.1 s, on a quarter of a core each. The report could not say why.
It had four stages, counted from a beat that a busy chain is always behind, and only the mean validator's use. A run on 240 hosts costs 16 core-hours a minute, so one run must name the bottleneck.

| Option | Why, or why not |
|---|---|
| Traces from every validator | They hold no costs, and are too large to carry home |
| Histograms in the node's `/metrics` | Every node would pay for them, and a host would have to scrape and parse them |
| `perf` alone | It gives the mean cost, and a leader or a hub is busy for one round in hundreds |
| **Probes on the lab's hooks** | Chosen. The node gains two hooks, and any counter of `/metrics` appears by itself |

A block's stages are facts in the record, since a transfer's legs need them node by node. All else is a histogram for each process and phase, which keeps three bits of each value.
The core thread's queue is timed by a marker that goes in with the clients' inputs. So it shows what a client's transfer waits, and only bounds what a vote does.

**Bursts.** The generator sends 250 ms of the load at one instant every ten seconds, from one wallet or to one node.
That is 1.25% to 2.5% of all transfers, so the p99 also measures how one node takes 2,500 at once.

## The driver

On a cluster it shares cores with the validators. It took 95 µs a transfer at 10,000 a second. Half was signing: a multiplication to derive the key, and another for the nonce.

| Change | Before | After |
|---|---|---|
| Nonces are sums from four tables, and no public key is derived. The log is written in batches | 47 µs | 3.8 |
| One thread does all of a node's rows | 48 µs | 46 |

Each was run once, among four validators at 10,000 a second, on a machine that others kept busy. **The second change gained nothing at that rate.** The profile is flat, and its top is the kernel waking threads for a few rows each millisecond.
So the cost falls with the rate. At 25,000 a second, alternately, the old driver took 78, 80 and 73 µs and the new one 22, 23 and 22. The two validators of those runs were overloaded, and paid only 46% to 94%, so both sides verified fewer receipts than they sent transfers.

A throwaway driver with its own parser and no failover took 4.5 µs. We kept the real client's pipeline, since a drill should fail when that does.
