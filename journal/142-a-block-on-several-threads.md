# 142. A block on several threads, and no signature twice

## The problem

One thread executed a block, checked its signatures and hashed both roots while the round waited. A coming leader checked each signature for its pool, and again in the block.
Three of four workers could be busy with history, so that two urgent jobs queued for the last.

## Each change by itself

`cargo bench -p tessel-ledger --bench block`: medians in ms, with the lanes of [141](141-signatures-in-eight-lanes.md) and the old tree, in four runs on a shared machine.

| Transfers | One thread | Four threads | One thread, all known from the pool | A leader's roots: one thread, and four |
|---|---|---|---|---|
| 2,000 | 20.8 to 22.8 | 10.1 to 11.7 | 14.1 to 18.5 | 10.8 to 12.0, and 4.4 to 5.0 |
| 25,000 | 151 to 164 | 64 to 78 | 103 to 117 | 56 to 67, and 23 to 27 |

- **Threads** are started for each block. In a shared pool with work stealing, a thread that waits for its half may take up a job of seconds. The simulator grants none, and so stays on one thread.
- **The memory of signatures** is in the scheme, and holds a hash of key, id and signature for the last 57,000 to 114,000. Among 1,200 it helps only coming leaders. Among four it spares most of a block's checks.
- **Three lanes of workers:** a round's jobs, forwarded transfers, and the rest. They are nicer than the core by 5, since among 1,200 the core waited 100 ms of each second behind them. Neither was measured by itself.
- **A batch that fails** is tried in groups of 32 before any is checked singly. By the table in 141, one forgery among 256 costs about 3.5 ms for 12.
- **A quorum's key** is the total less the absent, which adds up 400 keys for 800. It was not timed.

## What we had wrong

Threads gain nothing on the hosts that run 1,200, where five validators share four cores and all execute at one instant. A block of 4,900 took 84 ms there, of which 63 were plain processor time.
Only fewer microseconds help, which led to [157](157-a-state-in-wide-nodes.md) and [158](158-hashing-in-sixteen-lanes.md).

An id is still hashed several times by the node that takes a transfer in. Each costs 0.2 µs, and to keep it would widen every entry of the pool. Other validators hash it once.

## Where a block's time goes now

By `perf` on 11 of 16 real validators at 10,000 a second, on eight shared cores, the workers take 7.4 µs a transfer. The whole validator took 32, of which 18 were the core's and the API's: each there has a sixteenth of the clients and of the leading.

| Signatures | SHA-256 | The tree's waits for memory, and copies | Kernel | Allocator | Erasure code | The rest |
|---|---|---|---|---|---|---|
| 24% | 15% | 24% | 13% | 7% | 4% | 13% |

No part is large, and these were left:

- **Validators' signatures** take about 2 µs a transfer, on the core thread. Keeping a vote's hash to the curve from signing to verifying needs blst's unsafe calls.
- **Executing while shards arrive.** They come in no order, and half are parity, so little of a body can be read early.
- **Copying the tree after the vote.** The root needs only reads. That might take a sixth off the round's path, and would make a state lazy.
- **Fat LTO** gave 12.3 ms for a block of 2,000, between 13.3 and 12.0 without.
