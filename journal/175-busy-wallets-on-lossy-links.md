# 175. Why does a busy wallet miss five blocks?

2027-01-08.

**The problem.** In [run 38](131-the-figures-among-1200.md), with Frankfurt down, the slowest hundredth missed five blocks or more, and blocks were short meanwhile.

**What did not show it.** We suspected dead leaders, the clients' failover, and nodes that return. So we killed Frankfurt at 10,000 a second, at 1aeeb25c, once each. Hardly a transfer missed a block that it could reach, and the clients were left as they are.

| p99, ms | It dies | It is down | It returns |
|---|---|---|---|
| 16 real processes | 2,460 | 1,374 | 1,522 |
| 100 simulated, on `shared` hosts | 2,742 | 1,753 | 1,628 |
| 400 | 3,061 | 1,470 | 1,465 |

**What did.** With 2% of datagrams lost, a far and busy wallet fell blocks behind. A leader can use its run only up to the first hole, and cuts before a request could mend that. The next leader is sent a longer run, with a hole of its own.

| Option | |
|---|---|
| Parity | It needs no round trip and costs a quarter more. But it is a new message and a decoder on the core thread. Not built |
| Send everything twice | It doubles what a leader reads, which is what it is short of |
| **Echo after 25 ms, only where it matters** | Chosen: for a busy node or a wallet that uses several, and only after two leaders have lost something |

A leader now waits 15 ms before it asks for a gap, asks twice, and drops a copy by its number.

| 20 simulated, with two wallets of 1,500 a second. Seed 1 | The far wallet's p50 / p99, before | After | Bytes for each transfer |
|---|---|---|---|
| No loss, on links that reorder | 934 / 1,238 | 934 / 1,220 | 416, then 294 |
| 2% | 1,176 / 2,163 | 976 / **1,276** | 453, then 557 |
| 10% | 1,857 / 3,586 | 1,120 / **1,899** | 608, then 642 |

Three wallets that scatter 700 a second over 100 nodes, with 2% lost, went from a p99 of 1,737 to 1,442 ms. Without loss it is about 900. A quiet node needs tens of seconds to notice loss.
All these were measured while one leader's loss was enough to start the echo.

**A swamped leader looks like a lossy link.** At twice the capacity, copies made what it was sent about 2.5 times as much. So it may ask for only a quarter, and gets no echo beyond that.

## The wrong guess

We took this for the cause of run 38, since the signs were the same. **It probably was not.** The next run among 1,200, at f29c02b9, lost only 0.04% in its tunnels while healthy.
Its gauges, and those of 1aeeb25c on the same hosts, show leaders that are short of processor time. Each reads about 7,000 datagrams in a round, and its threads wait two to five times as long as they run.

A leader checked one batch at a time, on a thread that gave way to the others, and such a job took up to 53 ms at the p99. It now has a second batch checked while it admits the first, and that thread hardly gives way.
**The gain of those two was not measured,** and the echo and the new allowance showed none among 1,200. On the same hosts, 8ed457b8 had a p99 of 2.8 s when healthy, 6.2 as Frankfurt died and 8.7 while it was down, and 1aeeb25c 2.8, 6.7 and 8.5. The busiest wallet's median while it was down was 5.7 and 5.1 s, twice that of all.
Its own node's host was among the most strained, and we did not trace it further. What is left is the number of datagrams: 1.5 for each transfer, of which a sixth only time round trips. Gathering them by region would cut that most.
