# B2326. Small faults of the status

**Found by** an independent test of clocks and of the operator's tools, by a model.

**How it showed.** A node whose disk hangs can say `running`, and give old balances. In a stall just after a handover, `tessel checkpoint` waits without a word. After 2,200 epochs, `tessel status` took 14 to 23 s. It has also counted 5 voters of 4, and told a rotated founder to stop too soon. Each was seen once.

**Cause.** By reading: a hung core no longer updates its status, the checkpoint's loop has no deadline, and each command verifies every handover again. The rest is not traced.

**Open.** No mend is tried.
