# B242. A record with no witness

**How it showed.** Four founders came after the first epoch's time was up, so block 1 closed it. In 2 of a tester's 5 runs, over a third then had no signing record in epoch 1, and the chain stood for good.

**Cause.** A late founder begins its record by rejoining, which gives no witness (E6), and one block need not meet everybody's challenge.

**Fix.** A late founder has heard every other validator at the genesis, so it has signed in no later epoch. Its record has the genesis as its witness, as a punctual founder's has.

**What is left.** A validator that has lost its disk and rejoined has no witness until a block meets one of its challenges. That has nearly always happened in the nine rounds that rejoining takes. If it has not by the closing block,
the validator has no record in the next epoch, and must rejoin again. A chain that needs it then waits, as in [B62](B62-a-third-of-empty-disks.md). To carry such a record is not safe: `Crossing.tla` has the counterexample.

**Tests.** `late_founders_have_the_genesis_as_their_witness`, which fails without the fix. What is left is shown by `a_record_made_by_rejoining_has_no_witness_until_a_challenge_is_met`.
