# B36: A long stretch without finality blocked the withdrawal queue, and still slows and at last ends feeds

**How it showed.** After 32 s without finality, 250 withdrawals were paid and never reported, and `onBlocked` said `nonce` for good. Feeds slow down by the square of such a stretch, and end after about 7.6 hours of it.

**Cause.** Each receipt repeats all the headers that made its block final. The queue asked for all its receipts in one batch, whose answer was over the 32 MB that a client takes, at every node and every time.

**Fix, for the queue.** `sendAll` cuts its batches to an eighth after one fails, and otherwise sizes them by the length of the last receipts. The queue reports `nonce` only when the same nonce has held it up for three rounds.

**Tests.** "orders are reported paid though all their receipts do not fit in one answer", in `sdk/test/withdrawals.test.ts`. `sdk/test/bare.drill.ts` is the case that first showed it, on real validators, and is run by hand.
There the queue passed 321 descendants, with one answer that was too long and no alarm.

**Cost.** A node that fails a batch costs up to four more requests. The journal holds the long proof once for each order.

**Still open.** A single proof grows with the stretch. One that is over 32 MB, or that takes more than two slots to fetch, stops the queue too. Proofs must come in pages.
