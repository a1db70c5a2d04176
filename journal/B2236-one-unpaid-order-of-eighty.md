# B2236. `pay --json` listed one unpaid order of eighty

**Found by** an independent test of the clients, by a model.

**How it showed.** A file of orders gave up with 20 of 100 paid, and `unpaid` had one entry.

**Cause.** It listed only the rows whose failure it had heard before it stopped.

**Fix.** It lists every row that has no receipt. Those that it never heard about are `undecided`.

**Test.** `b2236_…`, in the command line's `orders`. It fails without the fix.
