# Stories and checks of the black box that lanes had outdated

See [entry 605](../605-every-promise-and-its-check.md).

| Test | What was wrong | Now |
|---|---|---|
| `lost_vote`, `resumed_leader` | They waited for a block that took two hops, so as to act 0.6 s before a vote for it. With lanes each takes one, so both waited for ever, and a whole run never ended | They act 0.6 s before the vote that comes after one hop. Faults, links and limits are the same. After fifty rounds with no chance, the story fails |
| `final_within_three_slots` | In `full`, three of seven were killed 0.26 s after a block's beat began, and the block was called late. It excused the killed nodes, but not the loss of the quorum | A block is left out only if the quorum is killed within a second of its beat. Every other is judged as before |
| `no_node_fails` | In `halt`, three copies of doubled keys exited once the partition healed. P63 allows that and P72 requires it, and since 70ab5e62 they notice | An exit with status 1 that names `do-not-sign` is allowed, only for a key that the story had doubled before |
| The crowd's reader of the feed | It did not record that a halted node refuses a stream, so `feed_streams_keep_up` called that silence | It records that one refusal |

Five tests of the simulator were renamed, and not otherwise changed. Their operators vouch, which [their names had not said](witnesses.md).

| Its name began | It now begins |
|---|---|
| `five_restarts`, `three_power_cuts`, `validators_that_are_needed` | `with_operators_` |
| `a_bare_quorum_whose_clocks` | `once_vouched_for_` |
| `a_snapshot_that_every_peer` | `once_disks_are_vouched_for_` |

Seed 15355 of `strict_those_seeds` [already runs with nobody vouching again](one-path.md), so that name is true.

## Second reader

By reading the diffs. The five tests are only renamed, and the two stories keep their faults and limits. The new exit is excused only with its status, its words and a doubled key.
`final_within_three_slots` is a little weaker: a block that loses its quorum in its first second now has no bound of its own. `finality_resumes` still bounds the chain's return.
The step that `upgrade_halted` gained is fair too. It may fail unnoticed, but the story then has no fork, and fails.
