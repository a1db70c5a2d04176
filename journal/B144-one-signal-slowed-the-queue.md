# B144. Tens of thousands of orders on one signal all but stopped the queue

**How it showed.** On real nodes. With one `AbortSignal` for all, 250 of 30,000 orders were paid in 70 s, and none of 50,000. With no signal it was over 8,000.

**Cause.** Each order added a listener in each round, and Node looks at all of a signal's listeners to add one. 50,000 blocked the process for 9 s, which is longer than a step of the round may take.

**Fix.** The calls with one signal share one wait for each round.

**Test.** The one named B144, in `sdk/test/withdrawals.test.ts`, which counts the listeners. It failed before.

**Cost.** None.

**Attacked.** An independent tester's 50,000 orders were paid as fast with one signal, with one each, and with none.

**Found by** an independent tester of the clients and the bridge.
