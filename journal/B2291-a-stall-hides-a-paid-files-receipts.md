# B2291. A stall hides a paid file's receipts, and a frozen node fails a short timeout

**Found by** an independent test of the fixes of B2261, B2230 and B2233, by a model. **Open.** Release 0.4.0 had neither fault.

**How it shows.**

1. After 40 s without finality, `pay --receipts` of a file of orders that is wholly paid waits out its timeout, and gives no receipt.
2. On an account that takes orders, with a new journal and one frozen node listed, `send --id 17 --timeout 10` ends undecided. With 20 it pays after 14 s.

**Cause.** The check of the funds needs a current proof before anything else is asked. And three checks of a new id each wait a quarter of the time for the frozen node.

**A lead.** With a stale proof, fetch receipts and send nothing. Let the three checks share one survey.
