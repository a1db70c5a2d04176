# B59. A slow leader cut blocks that could not be made or executed in time

**Seen.** With a backlog on slow processors, round after round was skipped, and the few blocks that got through held five transfers.

**Cause.** A leader filled all the room that the rules gave it. The timer allows a slot for executing a block and little for making it, and grows only after eight lost rounds.

**Fix, in part.** A leader cuts what it has lately executed in half a slot, halved for each of the first two rounds lost since its parent, and at least 50 kB. The quickest of its last three blocks
of 25 kB or more counts, so one pause does not. No rule changes. The lab's checks count such a block as full, as [changed-tests.md](changed-tests.md#the-inboxs-lanes) says.

Seven validators were simulated on processors 20 times slower, with a partition of 10 s at 2,000 transfers a second, on seeds 1 to 3. Without the fix, each run broke promise 5,
with 22 to 41 s between receipts. With it none did, and the longest gaps, partition included, were 14 to 19 s.

**Test.** `slow_leaders_cut_blocks_that_can_be_executed_in_time`, in `lab/tests/audits.rs`.

**Cost.** A slow leader pays fewer in a block: those runs paid 14,859, 25,205 and 26,224, for 13,177, 27,084 and 19,656. Where 1 MB takes under 0.5 s, blocks of up to 1 MB are not bound.

**Left.** A leader that has timed no block since its start has no bound. And on processors 40 times slower even a small block is late, seemingly since its job waits for a batch of transfers that takes a second to check.
The timers have to grow sooner for that, which changes the rules. `known_b59_very_slow_leaders_lose_eight_rounds_in_a_row` shows it.
