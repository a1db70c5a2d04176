# B901. Two leavers on two branches never found the fork

**Fixed.** Found by an independent test of the core, by a model.

**How it showed.** On each branch the one honest founder changed its key. All honest nodes could then reach each other, and one nonce still paid two payees.

**Cause.** The heirs were strangers on the other branch. The two old keys knew each other, but since [B791](B791-a-leaver-deaf-to-a-fork.md) a leaver only answered.

**Fix.** A leaver polls four peers in each slot, or shows them its fork. An answer from a rival epoch brings a poll in the one before, down to the last that they share. The simulator has no such leavers.

**Test.** `b901_…` in `node/tests/seats/main.rs`, seen to fail without the fix. On real processes all four nodes halted within 4 s.
