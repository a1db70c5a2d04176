# B1059. A payroll outbid itself

**Fixed in part.** Found by an independent test of [early refusals](375-refusing-early.md), by a model. Those caused it.

**How it showed.** On a chain with small blocks, a lone `tessel pay` of 100,000 rows burned 42% more than `--check` had said. With 5% to spare, it stopped for lack of funds after 37,345 rows.

**Cause.** Its own backlog made the node say `busy`, and raised `fee_now`. The command then planned again, and priced all its remaining rows at that fee.

**Fix.** A payroll keeps its fee until one of its tries has failed, and then takes what the node advises. A new run starts from the fee of the file's tries that are still valid.

**What failed.** The first fix kept the fee while any row was paid at it, and only in memory. That caused [B1090](B1090-a-payroll-that-trickled.md), and a run after a kill still outbid its own backlog: it burned 183,000 for 100,000.

**Cost.** A payroll that others begin to outbid waits for its tries to expire, which takes a minute, as it did at bf61214a. Another file that starts within two slots of a full payroll takes the raised fee, and its `--check` says so.

The second fix failed too, where the chain takes under 333 rows a second. A lone payroll's own window outlived its minute, those tries expired, and it burned 29,574 for 20,000 rows. The window is now at most what the chain's bytes can pay in half a minute. A chain that is far slower than its bytes allow can still make a payroll raise its fee, up to `--max-fee`.

**Left.** An independent test, by a model, showed that rows of 115 bytes still expire where a slot has 20,000 bytes: 240 of 3,000 burned one unit more. Half a window more is signed ahead, and headers are not counted. A window of half the size was not tried, and no test shows this.

**Tests.** `b1059_…` in the command line's `journals`, `sending` and `payroll`, of which the last is slow and ignored, and the testers' scripts on real nodes.
