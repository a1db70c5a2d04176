# B78. A leader that restarts in its own round

**How it showed.** In [Timed](../spec/checks/Timed.tla), with three validators of four up and links of 1.999 s, finality took 21.3 s after a leader's restart, where five slots are 20 s.

**The cause.** Its block had been lost on the way. After the restart it repeated its own vote for that block, so its marks did not seem to bar it from the round. But it no longer sent the block to anyone.
The others voted to skip, and it waited seven seconds for the round's end.

**The fix.** A leader whose marks show that an earlier life has proposed in this round votes to skip it at once. `Timed: links all quick or all slow` failed before that, and passes now.

**The cost.** Such a round may be skipped though its block had reached everyone.

**Found by** the model `Timed`.
