# 187. What a transfer costs a node

2027-01-08. The machine was shared, and its load was 30 to 100.

By `perf` over all threads of real validators, in µs a transfer. Each has an equal share of the clients and of the leading, so none only follows.

| | Core | Workers | API | Signatures | Datagrams | Store | All |
|---|---|---|---|---|---|---|---|
| 1aeeb25c, eight on `world` at 10,000 a second | 19.0 | 8.1 | 13.5 | 2.2 | 6.6 | 0.5 | 50 |
| After these changes and many others, four on `lan` at 40,000 | 8.8 | 5.4 | 5.0 | 1.1 | 1.6 | 0.5 | 22 |

The rows do not compare, since wake-ups and votes do not grow with the rate. In the second, with 24 MB in a slot, all 800,000 transfers of 20 s were paid, with a p99 of 365 ms. The target names ten minutes.

## Waits for memory

The largest function of our own was `Tree::get` on the core thread. Among 10 million accounts a cold address took 4 µs to find, in a chain of misses.

| Change | Gain |
|---|---|
| A changed node is made once, after its hashes. Each atomic count had waited for the writes to new memory before it | The roots of 2,000 transfers: 3.9 and 4.6 ms before, 2.9 and 3.0 after. The rest of that benchmark also differed by a fifth, so some of this is noise |
| The pool fetches a batch's accounts together, a level at a time, as does a cut | Not timed by itself. Among 10 million, a block of 2,000 is now admitted in 6.5 ms and cut in 5.7 |
| An old state is freed a level at a time | Not timed by itself. It still takes 3.2 ms a block there |

Flat arrays would beat all three, and were left for [entry 157's](157-a-state-in-wide-nodes.md) reasons. Ids and SHA-512 in lanes would gain about 0.25 µs together, by the profile.

## One thread on a crowded host gained nothing

Where five validators share four cores, a block's threads wait several times as long as they run. In 5f400d86 a node executes on one thread while its jobs wait for a core over half as long as they run.
Ten validators on four cores, at 8,000 a second for 10 s, alternately:

| | Cores for each | Wait p50, ms | p99 |
|---|---|---|---|
| Four threads | 0.31, 0.27, 0.28, 0.28 | 253, 203, 215, 211 | 387, 318, 609, 327 |
| One when crowded | 0.28, 0.27, 0.30, 0.28 | 203, 203, 276, 206 | 318, 318, 464, 331 |

Six earlier runs on busier cores varied ninefold, either way. It was removed. How often it chose one thread was not recorded, and it was not tried among 1,200.

## Missed

- **Sixteen validators over 10 million accounts had a p99 of 2.5 s,** for a target of 0.9. That was one run, with the driver on eight busy cores, where sixteen need over nine even with 400,000 accounts. A leader took 182 ms from its cut to its header.
- **20 µs for a validator that does not lead.** Among 1,200 on slow hosts, 1aeeb25c took 22 µs and f29c02b9, which executes bodies in parts, 27.
- The signer's syncs took 4 to 5 ms each on those hosts, and are still on the core thread.

## The siege

It ran once at 105af28a. Every row met its target but one, catching up on slow links with no signer silent, which never ended. The machine's disk had filled in that minute and stopped another node.
We take that for the cause, though the siege did not say why its victim stopped, as it now does. That row then took 9.0 to 10.2 s of its 12.4 in twelve runs at ff9de02b.
Its times to a leader's first and last shard now read zero, since shards leave before the round. The benchmarks `flood` and `crowd`, which try the API, were not run.
