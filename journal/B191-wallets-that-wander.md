# B191. On full cores, throughput halves if wallets do not keep to one node

**Open.**

**How it showed.** At bc055182, four validators and the sender shared four cores, under `tessel-lab load --per-second 6000 --duration-s 40 --wallets 19000`.

| `--traffic` | Median wait | p99 | Final each second | Processor time of a validator |
|---|---|---|---|---|
| `home` | 1.1 s | 1.9 s | 6,000 | 16 s |
| `scattered`, two runs | 15 and 20 s | 43 s | About 3,100 | 38 to 51 s |

At 3,000 a second `scattered` was fine. A load balancer in front of several nodes gives such traffic.

**Cause.** Not traced on real processes. In the simulator, once a core thread is full, each scattered transfer is forwarded 17 times, for 1.5 times from a wallet that keeps to one node. The leaders spend their time on those.

**Test.** `known_b191_…` in `crates/lab/tests/starved.rs`. Four validators whose core threads take 0.4 ms for each forwarded transfer are offered 90,000 in 30 s. They pay all from `home`, and 61,000 if they are `scattered`.
At 1,000 a second both are fine. No fix was tried.

**Tried again,** with drills of four validators on `lan`, 6,000 scattered transfers a second for 20 s, once each. Neither build showed it, so nothing proves it mended.

| p50 / p99, ms | On four cores | On two |
|---|---|---|
| 48dd9897 | 858 / 1,561 | 1,092 / 1,836 |
| With twenty beats and the new forwarding | 168 / 271 | 201 / 309 |

Another likely cause is gone: each paid nonce changed the rank of every later one that waited behind a gap, so a backlog made each block dearer ([entry 135](135-the-pool-on-the-core-thread.md)).

**Fixed by [lanes](508-one-path.md).** No leader is sent anything again. The test's scenario is unchanged, and it now requires that scattered wallets are paid as much: `b191_` in `lab/tests/starved.rs`.
