# 530. Tests that failed by chance

2027-01-10. CI failed in `a_validator_that_the_chain_needs_moves_with_its_history`, and its message was not kept.

**The cause was a race, and not a slow machine,** which was the first guess. The step had ended after 172 s, and a wait gives up after 180 s, so an assertion had failed.
The test kills a validator at height 2, and requires a vote in the history that it exports. Since [entry 423](423-a-new-chains-rules.md), block 2 often closes epoch 0, and a record starts afresh with each epoch.
A script of the same commands exported a history with no vote in 7 of 80 runs. The move itself succeeded in all 80, so the product was right. [The test](changed-tests/by-chance.md) now waits for blocks of its epoch.
