# B887. One hung node made `balance` stale, and `receipt` deny a payment

**How it showed.** A command had three honest nodes: one current, one behind and one hung. `balance` printed the old balance with exit 0, and `receipt` knew nothing of a paid transfer. The latter also happened for an old epoch's payment, with no node hung.

**Cause.** Both commands give each node 4 s. Since [entry 340](340-clients-and-a-second-past.md), checking any proof can wait longer than that for the other nodes, so the current node looked silent.

**Fix.** Nodes are ranked only once their handovers have been compared. `receipt` waits out the checks of any node that has answered at all.

**Test.** Two `b887_…` in the command line's `questions`, of which one has the old epoch's case.

**Found by** an independent test of the clients, by a model.
