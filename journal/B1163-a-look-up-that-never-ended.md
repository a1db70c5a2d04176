# B1163. With two nodes, a payroll of many new payees never began

**Fixed.** Found by an independent test of the command line, by a model.

**How it showed.** 200,000 rows for addresses with no account were paid through one node that was 300 ms away. With two such nodes the command paid nothing, and blamed a stall.

**Cause.** Each of several nodes has a turn of 8 to 24 s. The command remembered only the payees that had accounts, so each turn looked the others up from the start.

**Fix.** It remembers those too, until a plan is made or the payer's nonce moves, since its own rows open accounts. The look-ups still count against `--timeout`, as with one node, and the error says so.

**Test.** `b1163_…` in the command line's `payroll`.
