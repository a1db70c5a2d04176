# B1059. A payroll outbid itself

**Fixed.** Found by an independent test of [early refusals](375-refusing-early.md), by a model. Those caused it.

**How it showed.** On a chain with small blocks, a lone `tessel pay` of 100,000 rows burned 42% more than `--check` had said. With 5% to spare, it stopped for lack of funds after 37,345 rows.

**Cause.** Its own backlog made the node say `busy`, and raised `fee_now`. The command then planned again, and priced all its remaining rows at that fee.

**Fix.** A payroll keeps its fee until one of its tries has failed, and then takes what the node advises. A new run starts from the fee of the file's tries that are still valid.

**What failed.** The first fix kept the fee while any row was paid at it, and only in memory. That caused [B1090](B1090-a-payroll-that-trickled.md), and a run after a kill still outbid its own backlog: it burned 183,000 for 100,000.

**Cost.** A payroll that others begin to outbid waits for its tries to expire, which takes a minute, as it did at bf61214a. Another file that starts within two slots of a full payroll takes the raised fee, and its `--check` says so.

The second fix failed too, where the chain takes under 333 rows a second. A lone payroll's own window outlived its minute, those tries expired, and it burned 29,574 for 20,000 rows. The window is now at most what the chain's bytes can pay in half a minute.

That failed as well, as an independent test by a model showed. Rows of 115 bytes still expired where a slot has 20,000, and 240 of 3,000 burned one unit more. No window can rule out an expiry, since a chain may be slower than its bytes allow.

**The last fix** is at the cause, which is that the payroll read the advice while its own rows still raised it. Before it takes a fee above what its last rows paid, it now waits until that advice has fallen, or five slots have closed since its last row was paid. Nodes remember a crowd for two slots, and a backlog for three. The journal's receipts date that row, so this holds through a kill.
With this change alone the tester's payroll still had tries expire, and all 3,000 rows burned what `--check` had said. A payroll that is truly outbid, and still gets a few rows in, waits up to five slots longer for its higher fee.
At first it waited for any fee above the least. An independent test, by a model, showed that each run of a growing file then took 20 s while others kept the fee up.

Also, no row is now signed before the window has room for it. Half a window used to wait, while its life ran.

**Tests.** `b1059_…` in the command line's `journals`, `sending` and `payroll`, of which the last is slow and ignored, and the testers' scripts on real nodes.
