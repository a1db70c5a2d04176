# B90. A validator that came to be needed could wait 16 slots before it asked for the last state

**Seen** by attacking the second fix of [B52](B52-seven-minutes-behind.md), which doubles that wait each time that the chain moves on from a state that is being fetched.

**Cause.** It grew to 16 slots and never fell. Colluders that the quorum needs see the requests for pages, and choose when the chain moves, so they could raise it and then fall silent.
That takes a download of over four slots, since peers keep a state for so long once the chain has stood there for two.

**Fix.** The wait is five slots at most, which no chain that keeps its promise stands still for. Bodies are fetched meanwhile, so each block still gives them five slots.

**Test.** `a_validator_that_was_often_overtaken_still_takes_the_last_state_after_five_slots`, in `replica/src/sync/tests.rs`.

**Cost.** On a chain that stands for longer at every block, a thin link spends more on states that do not come. Such a validator is late in any case, by its download ([B58](B58-twenty-minutes-behind.md)).

**Attacked.** It was read, and nothing was found. A chain that breaks its promise at every block can again keep a thin link on states that do not come, as the cost above says. That was not run.

**Found by** an independent attack on a fix of B52.
