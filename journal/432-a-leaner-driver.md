# 432. What the load's driver costs

**The problem.** The driver shares each host with its validators, and on one machine it must not be the limit at 100,000 transfers a second.

**The measurement.** One validator took 40,000 a second for 15 s, on three cores of a busy machine that it shared with the driver. Each figure is from one run, and the first was 22.6 in an earlier one.

| µs a transfer | Before | After |
|---|---|---|
| Sending, and verifying the receipt | 19.3 | 14.8 |
| Drawing the row and signing it | 4.9 | 4.8 |
| All | 24.2 | 19.6 |

**The change.** Each transfer had a task, a set of boxed streams and two timers, and each receipt's header was hashed again to name its block. Now each thread follows all its calls in one loop, with one heap of the times to try again, and remembers the last header's hash.
The two changes were not measured apart. What decides when to call which node is untouched, and every receipt is still verified by the real client.

**The limit.** Signing has one thread, so it stops near 200,000 a second. The rest is shared by up to eight threads, where it was four, but one node's transfers stay on one thread, which stops near 65,000.
At 100,000 a second among seven, the busiest thread would take under half of a core, and the driver two cores in all. That is calculated from the table. No node could take such a load yet.

**What is left** is mostly the real client's, which the lab should not replace with a quicker one of its own. By `perf`, SHA-256 for a receipt's path is 11% of the driver's time, and spelling addresses in Bech32m 4%. JSON and the pipeline's tables are most of the rest.
In the signer, about a third is deriving the addresses of new wallets.

**Not done.** Keeping each wallet's expanded key would save under 1 µs, on the thread that is furthest from its limit.
