# B123. A validator whose clock was before the genesis stopped answering its peers

**How it showed.** One of four had a clock of 1970, as after a dead battery, and went on voting. After 100 s a peer with an empty disk could not rejoin, and with one down a plain restart stopped finality. Each showed in 2 runs of 2.

**Cause.** Before the genesis the slot is always 0. Each peer's ration of answers was renewed when the slot changed, and so were the search for forks and the end of distrust.

**Fix.** Those go by `Context::turn`, which counts slots on both sides of the genesis.

**Test.** `a_validator_whose_clock_is_before_the_genesis_goes_on_answering_starters`, in the replica's `cluster`.

**Cost.** None. Such a validator's helpers and its sample still do not rotate, which costs only its own votes.

**Attacked.** The four scripts then passed. An independent tester ran 74 episodes of faults with one validator in 1970, and none was kept from starting. Where its own vote was needed, recovery was late, since it votes only for its own blocks.

**Found by** an independent tester of the rules.
