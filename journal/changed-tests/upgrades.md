# Tests that changed with upgrades

| Test | Old | New | Why |
|---|---|---|---|
| `a_node_stops_at_a_handover_to_rules_that_it_lacks` | It stops at once, and stores no handover | It is shown the terms, stores the handover, and stops with the version's number | A header alone no longer tells a change that it can follow from one that it cannot. `a_node_stops_at_terms_that_its_rules_cannot_have_made` has the old assertions |
| `a_validator_moves_with_its_history` | The export has no `witness` | It has one | Any chain may come to a handover |
| The stories of `lab/tests/epochs.rs` | Played with timed epochs | The same, and again with changes from version 3 | |
| The lab's checker | Read every beat by the genesis | By the block's epoch | It is the same where beats do not change |
| The black box's `votes_never_conflict` and `proposes_once_in_a_round` | Compared all of a validator's signatures | Those of one epoch | Trailing blocks share rounds with the next epoch's first (E1). No earlier story has a second epoch |
| The black box's `no_node_fails` | No node may end | But for those that the story has named as outdated, with the words that say what to install | Only `new_rules` names any |
| The simulator's `valid_within_ms` | Everyone who holds an honest block's parent must find it valid | But not a trailing block, once the validator has left that epoch | `explore --changes --epochs`, seed 213, flagged one that was proposed during a timed handover |
| `known_b243_a_start_across_a_handover_listens_twice` | Some seed of 8 stands again | None does | [B243](../B243-two-starts-across-a-handover.md) is mended |
| The story `changes` | Asked the archive for a receipt as soon as any node had given one | First gives the archive 6 s to have the block | No node promises to be as far as another |
| The story `new_rules` | The words are twice in the log | They end the log after each of the two stops | The harness gives the log since the last start |

## Second reading

By a reader who wrote none of these changes, from the diff. Each is as strict where there is one epoch.

- The test of a node that lacks the rules asserts more than it did, and `no_node_fails` excuses only named nodes, with words that the story also requires.
- The black box takes a traced vote's epoch from the node's own trace. A certificate for which it has no finality proof counts in epoch 0, so in a later epoch a conflict between such a certificate and a traced vote would go unseen. No forged record tests a conflict in a later epoch.
- `valid_within_ms` excuses only blocks above the closing one, which can never be final. That is right.
- The stories of `lab/tests/epochs.rs` and the test of B243 were not read.

The last two rows came after this reading, and have had none.

## `upgrade_halted` after a release with witnesses

[B1700](../600-the-release-checked.md#what-was-mended). The story forks a chain of an earlier release by restoring three disks. 71f73975 waits for witnesses then, so no fork came, and the story failed for that.
The three operators now run `signer vouch --accept-risk` first, and the command's failure is ignored, since earlier releases lack the option. The story still fails unless every node halts. No assertion, time or load changed. This has had no second reader.
