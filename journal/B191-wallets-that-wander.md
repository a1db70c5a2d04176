# B191. On full cores, throughput halves if wallets do not keep to one node

**Open.**

**How it showed.** At bc055182, four validators and the sender shared four cores, under `tessel-lab load --per-second 6000 --duration-s 40 --wallets 19000`.

| `--traffic` | Median wait | p99 | Final each second | Processor time of a validator |
|---|---|---|---|---|
| `home` | 1.1 s | 1.9 s | 6,000 | 16 s |
| `scattered`, two runs | 15 and 20 s | 43 s | About 3,100 | 38 to 51 s |

At 3,000 a second `scattered` was fine. A load balancer in front of several nodes gives such traffic.

**Cause.** Not traced.

**Test.** None. In the simulator, four validators at 1,000 a second with `transfer_ns` 400,000 wait 1.07 s at p99 with either traffic, and send the same bytes. A test on real processes would depend on the machine's speed.

**Tried again,** with drills of four validators on `lan`, 6,000 scattered transfers a second for 20 s, once each. Neither build showed it, so nothing proves it mended.

| p50 / p99, ms | On four cores | On two |
|---|---|---|
| 48dd9897 | 858 / 1,561 | 1,092 / 1,836 |
| With twenty beats and the new forwarding | 168 / 271 | 201 / 309 |

One likely cause is gone: each paid nonce changed the rank of every later one that waited behind a gap, so a backlog made each block dearer ([entry 135](135-the-pool-on-the-core-thread.md)).
