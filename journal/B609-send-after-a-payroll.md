# B609. `send` did not see a payroll's undecided rows

**How it showed.** A payroll timed out, and was paid afterwards. A `send` with no id then paid one of its rows again.

**Cause.** `send` read only single tries. `pay` had the same fault the other way round.

**Fix.** A batch is marked until a command has reported on all its ids, and `send` heeds equal tries in marked batches. A receipt in the journal is not enough, since a killed run has shown it to nobody. `pay` refuses a row that is equal to an undecided `send` with no id.

**Test.** `b609_…`, in the command line's `journals`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
