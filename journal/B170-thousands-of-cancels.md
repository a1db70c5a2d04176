# B170. Thousands of cancels at once stopped the queue for minutes

**How it showed.** On a devnet, 10,000 orders that waited for funds were cancelled at once. Nothing was cancelled or paid for 146 s, and `onBlocked` said nothing. With 20,000, nothing was in 300 s.

**Cause.** Each `cancel` read the journal's end for itself, as did each `pay` of a cancelled order, and the round waited behind them all. The last entry held all the orders, so the work grew with their square.

**Fix.** Such calls share one read, but only while it has not begun and nothing waits behind it. So each still answers from a read that began after the call, and after every earlier write, as its own did.
Finding the cancels that the wallet cannot afford also grew with the square, and now uses a set.

**Test.** Those named B170, in `sdk/test/withdrawals.test.ts`. One counts the reads, and failed before. The other guards against sharing a read that has begun.
In the tester's case the first order was cancelled after 5 s among 10,000, and after 7 s among 20,000.

**Cost.** None. As before, cancels come first in a batch of 250, so a payment that is asked for with them waits for their batches.

**Attacked.** An independent tester had two processes share a journal through seven kills. All 7,232 answers matched the chain.

**Found by** an independent tester of the clients and the bridge.
