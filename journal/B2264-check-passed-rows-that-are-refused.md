# B2264. `pay --check` passed rows that are refused

**Found by** an independent test of the clients, by a model.

**How it showed.** It exited 0, and the run then 1, for an order whose fee was over `--max-fee`, for a spending key that was replaced, and for an order that was cancelled or paid with other terms. Its help promised otherwise.

**Cause.** It never saw the most fee or the account's spending key, and looks numbers up only if the funds are short.

**Fix, in part.** It names orders whose least fee, with a new account's, is over `--max-fee`. It refuses a key that is not the account's, for orders and for ids. The help says what is checked.

**Cost.** One more proof for a check of ids with a spending key.

**Still open.** Used numbers pass, since that would take a request for each row. So does a `--max-fee` that is too low only for a record. The run names such rows, and pays nothing wrongly.

**Test.** `b2264_…` in the command line's `orders`. It fails without the fix.
