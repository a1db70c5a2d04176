# 148. What seats still need

2027-01-08.

After [145](145-changes-without-a-registry.md), for `join`, `leave`, `rotate` and ejection. This replaces [114](114-what-epochs-still-need.md). None of it has been tried.

**No format has to change.** `Operation` and `Statement` take new variants at their ends, and a body frames up to 16 operations. `Extension::registry` is still all zeros, and `Terms` has `left`, `seated` and `blocks`.
`Piece::Terms` carries whole terms to any node that lacks the state. A change to later rules may set `deposit` and `seats`, and today's nodes vote for that block and then stop. So seats are rules 6, and arrive by `tessel upgrade approve`.

| Where | Needs |
|---|---|
| `Chain::check_operations`, `terms_by` | The registry, and the new kinds only under rules 6. Today an unknown kind does not decode, so its body is malformed |
| `Execution::close_by` | To set `registry` and the terms of a timed close from the state. `header_for` already takes the extension from the execution |
| `Blocks::close` | It stops at terms that change anything but parameters. Under rules 6 it must take what the quorum signed |
| `Blocks::terms_of` | The terms of a closing block that this node has executed. Today it reads them from the body. After a power cut of all, a closing block with over eight trailing ones is added up and not executed, so store the terms with the block |
| The state | The registry, in snapshots too. A burn must be known to `Replay`, `take_back` and the statements |
| Churn | A change closes an epoch early, and may set `epoch_slots` to 1. So count the limit on churn, and the time for which deposits are frozen, in slots and not in handovers |
| Presence | "I am here" is an approval of no change. It needs a sum of any size, added to the registry |
| Operations of owners | A route, a small pool, and fees. `Preamble` takes them to the leader's block |
| Vacant numbers | `Roster`, the relays, `Peers`, the transport, the inbox and the keepers of history take `0..size`. `Attendance`, the node's `Peers` and `Directory` hold the chain of epoch 0 |
| Retired keys | A fork in any old epoch halts a node, and nothing computes `Terms::blocks` |
| The lab | `Scheme::reseated` in the simulator. The checker's `validity/epoch.rs` and the black box's verifier know only the founders. Neither follows a change of fees |
| The spec | `Node.tla` and `Signer.tla` know one epoch, so only the rules are replayed across a handover |
| The bridge | A `handover` in the contract ([B240](B240-what-cannot-follow-a-handover.md)) |

Every start still verifies every handover, and finalize certificates that a peer left out are asked for again only in the present epoch.
