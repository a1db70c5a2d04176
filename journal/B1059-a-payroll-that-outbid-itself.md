# B1059. A payroll outbid itself

**Fixed.** Found by an independent test of [early refusals](375-refusing-early.md), by a model. Those caused it.

**How it showed.** On a chain with small blocks, a lone `tessel pay` of 100,000 rows burned 42% more than `--check` had said. With 5% to spare, it stopped for lack of funds after 37,345 rows.

**Cause.** Its own backlog made the node say `busy`, and raised `fee_now`. The command then planned again, and priced all its remaining rows at that fee.

**Fix.** A run keeps its fee while rows are paid at it, and takes a higher one only after five slots with none.

**Tests.** `b1059_` in `cli/src/pay/plan.rs`, and the tester's script on real nodes.
