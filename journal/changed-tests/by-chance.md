# Tests that failed by chance, or took too long

[Entry 530](../530-tests-that-failed-by-chance.md) has the runs.

| Test | Before | Now |
|---|---|---|
| `a_validator_that_the_chain_needs_moves_with_its_history` | The validator was killed at height 2. That block now often closes epoch 0, so its record could be that of epoch 1, with no vote yet, and the test requires a vote | It is killed once two blocks of its epoch are final. It runs on a chain with no handover, as it first did, and `so_it_does_after_a_new_chains_handover` on one with. The assertions are the same |
| `b921_a_node_whose_checkpoint…` | It read the store's checkpoint as soon as the node was in epoch 1, which can be before that is written | It waits for one |
| `the_feed_resumes_with_no_gap_or_repeat`, and two `b786_a_feed_…` | Any error of the feed failed them, and a starved node was once `busy` and once slow to open a stream | They call again after an error that is passing. The same blocks and the same fork must come |
| `known_b245_…` in `lab/keepers` | It played seeds from 1 on, one at a time, until one was late | It plays three at a time, for speed. So up to two more seeds must keep their bodies |

**A second reader finds all four fair.** No assertion is gone. A feed that keeps failing still fails its test, after the stage's 120 s, and `Forked` is not a passing error.
Those three tests no longer notice a passing error that a healthy node should not have given.

**B1501's change to the checker is fair too.** It excuses a refusal only at a node that has started since its last report, and its test shows the blame with no restart and with a later report.
It is lenient in one case: if that node never reports again, the tip may be the chain's last block, so a false refusal of a transfer that was paid later goes unnoticed.
