# 180. Returning by balances

2027-01-08.

**The problem.** Among 1,200, a region that had missed 40 s at 10,000 transfers a second voted after 14.6 s at the median, and its last validator after 43 s ([B190](B190-slow-returns-among-1200.md)).
The report gave only those two figures. It now gives each step of a return, and `returns.csv` has them for each validator.

## The roofline

L12 takes one round trip to a quorum and then nine or ten rounds, which is 4 to 6 s with a region down. Catching up is free if it fits into those.

| Way, for 40 s of the peak and 400,000 accounts | On the wire | Work, on a shared host | Five on one host of about 300 Mbit/s |
|---|---|---|---|
| The bodies | 29 MB, and half as much again in spare shards and paths | 5.4 s, at run 39's 13.4 µs a transfer, while the chain moves on | 8 s or more |
| The state, by pages | 35 MB | Hashing and saving it | 4.7 s |
| **The state, by balances** | 5.6 MB | The same | 0.8 s |

An address never changes, and is two thirds of an account. A validator that returns has nearly all of them. So it asks for a chunk's balances and nonces with the chunk's path, puts its own addresses in, and verifies that.

## The trace

A quarter of 100 simulated validators return, on `shared` hosts. One run each, with seed 1, all under the cost model of entry 129.

| First vote, p50 / longest | Links | | Who took a state, and when | Datagrams dropped in the run |
|---|---|---|---|---|
| Before | Not limited | 4.1 / 11.2 s | 14 of 25, after 3.1 s | |
| Before | 60 Mbit/s | 11.1 / 13.9 s | 14, after 8.3 s | 35% |
| With balances alone | 60 Mbit/s | 13.2 / 14.6 s | 11, after 2.1 s | 18% |
| And with a state in place of 11 MB of bodies, not 32 | 60 Mbit/s | **3.9 / 3.9 s** | All, after 2.1 s | 10% |

Forty seconds of the peak lay just at the old threshold, so about half executed every block. Run 38 agrees: its counts show that about 240 of the 300 did. Statuses and headers took 0.2 s.

**A third change has no figure.** Peers keep a passing state only if it is asked for within a second. A first try that was late cost 8 s, and the next was allowed after 64 s. That could explain the 43 s, but the simulator never showed it.
A try now ends after 2 s without progress, the pause doubles from there, and peers keep eight such states, not three.

**Real processes,** two of eight on eight cores, with the same load and absence, in one run of the unoptimized build: loaded after 0.3 s, answered after 0.4, headers after 0.7, the state after 1.7, level after 1.8, and the first vote after 3.5.
The release build of 1aeeb25c took 3.6 and 3.9 s there. So with a core each and no limit on the link, the old way fitted into the nine rounds too, and this run shows only that the new one works.

## Among 1,200

One run of `full-region` at f29c02b9, on hosts that were much slower than run 38's, and with a backlog. All 300 took a state.

| Seconds from the restart | Loaded | A quorum's answers | Headers | The state | Level | First vote |
|---|---|---|---|---|---|---|
| Median | 0.8 | 2.1 | 1.9 | 4.9 | 5.3 | **10.2** |
| p99 | 2.2 | 4.7 | 7.2 | 10.8 | 12.8 | **13.2,** and the last 18.3 |

**The target of 10 s is missed.** The median validator was level for five seconds before L12 let it sign: rounds took about 0.8 s, and two were skipped. The slowest were late at every step, loading too.

## Costs, and what was not done

- After 15 s of the peak a validator now has a hole in its history, where that took 44 s. It fetches those bodies in the background, so the bytes are put off and not saved.
- Colluders can have a validator hold eight old states for 16 s. Together those cost no more than what the chain changed in that time.
- Balances that do not verify show a liar only once their block is anchored. After a fork, an honest peer's addresses may differ.
- **A wrong guess:** that peers were overloaded by cutting each body into shards again. Run 38's mean rose by only 0.04 core.
- A validator with a mirror is level half a second after a quick restart, and still waits for L12's nine rounds. Letting it sign sooner would give up the guard against a mirror that missed a run, so it was not tried.
