# B36: A long stretch without finality blocked the withdrawal queue, and still slows and at last ends feeds

**How it showed.** After 32 s without finality, 250 withdrawals were paid and never reported, and `onBlocked` said `nonce` for good. Feeds slow down by the square of such a stretch, and end after about 7.6 hours of it.

**Cause.** Each receipt repeats all the headers that made its block final. The queue asked for all its receipts in one batch, whose answer was over the 32 MB that a client takes, at every node and every time.

**Fix, for the queue.** `sendAll` cuts its batches to an eighth after one fails, and otherwise sizes them by the length of the last receipts. The queue reports `nonce` only when the same nonce has held it up for three rounds.

**Tests.** "orders are reported paid though all their receipts do not fit in one answer", in `sdk/test/withdrawals.test.ts`. `sdk/test/bare.drill.ts` is the case that first showed it, on real validators, and is run by hand.
There the queue passed 321 descendants, with one answer that was too long and no alarm.

**Cost.** A node that fails a batch costs up to four more requests. The journal holds the long proof once for each order.

**Still open.** A single proof grows with the stretch. One that is over 32 MB, or that takes more than two slots to fetch, stops the queue too. Proofs must come in pages.
No fix has been tried for that, or for feeds. These figures are from 1f00fe2, among 1,200 validators at a block a second.

- **Proofs.** A proof holds every header up to the next finalize certificate, at 1,225 bytes each. After 28,800 such blocks it was 35 MB, and neither client could get a receipt or take its feed past that block.
  Every node gives the same answer for ever, so no later deposit is credited. Receipts still passed at 27,000.
- **Feeds.** `FeedBlock::verify` checks every descendant's certificate again for each block. After half an hour without finality the Rust feed took 2.4 s for each of the first blocks.
  The SDK's remembers the certificates, and still parses and hashes them all: 77 s for the first block, and 0.36 s for each after it.

The two tests named `known_b36_...`, in `node/tests/api/long_proofs.rs`, show both at a small size. One weighs what each descendant adds to an answer. The other counts the Rust feed's checks: 2,129 for 60 blocks.

**Attacked.** An independent attack read the queue's part. A node that fails each batch keeps the others' batches small only while it has a turn, and receipts that came before a step's end are saved. It found nothing, and did not run the drill again.
