# B1303. A displaced validator kept running

**Fixed.** Found by a newcomer's test, by a model, in five runs of five.

**How it showed.** A validator with upstreams was frozen, and a standby took its key. It woke after a handover, saw the standby's vote, and said that it would vote again by itself. The runbook says that it exits.

**Cause.** A vote that the record lacks may be an earlier run's, so the node exited only if it had rejoined in that very epoch. One that had resumed never exited. One that went through a handover forgot, until it had crossed.

**Fix.** A final block that met a challenge of this run was made after the run began, and so were its descendants. No earlier run can have voted from any of them. So a vote whose source is that block or a later one makes the node exit, in any epoch and however it started.
Rejoining stays as a second sign, since leaders can leave a challenge out.

**What failed.** At first the validator part kept that block's round, and its unit test passed. On real nodes nothing changed. A node that wakes behind follows its upstreams for a moment, and that part is then built anew and reads the store before it is told anything. The round is now in the replica's context.

**Limit.** A node that is frozen before any of its challenges is met, which takes about a slot, cannot tell. It gives its record up as before, and exits at the first such vote after it has rejoined.

**Tests.** `b1303_` in the command line's `operator`, seen to fail with the program of 71f73975, and in the replica's `forgetting`.
