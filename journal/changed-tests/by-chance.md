# Tests of real processes that failed by chance

[Entry 530](../530-tests-that-failed-by-chance.md) has the runs. These have had no second reader.

| Test | Before | Now |
|---|---|---|
| `a_validator_that_the_chain_needs_moves_with_its_history` | The validator was killed at height 2. That block now often closes epoch 0, so its record could be that of epoch 1, with no vote yet, and the test requires a vote | It is killed once two blocks of its epoch are final. It runs on a chain with no handover, as it first did, and `so_it_does_after_a_new_chains_handover` on one with. The assertions are the same |
