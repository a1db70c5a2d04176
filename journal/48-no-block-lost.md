# No final block is lost

## The problem

An audit of 4ad34a8 had under a third withhold their finalize votes for 300 blocks. The honest validators lost power, began to execute those
blocks again, heard that they were final, and took a snapshot. That deleted every body that it passed, so final blocks with receipts were at
no honest node. The checker made a note that some blocks "were not executed again", and said that every promise held.

## The mend

| Option | Verdict |
|---|---|
| The store drops only bodies that are not final | Taken. It removes a parameter, and holds whatever the replica decides |
| Want no snapshot while every block up to it is whole | Taken as well. A skipped block is never reported, so its waiting clients would be refused. Alone it is not enough: one missing body, and all the others go |
| Weigh the time to execute against the time to fetch | Not tried. Such a node executes what it had executed before its restart, and what it fetches meanwhile is bounded in bytes |

| Run | Before | After |
|---|---|---|
| `a_snapshot_takes_no_final_body_off_the_disk` | 244 of 300 bodies gone | None, and all 300 reported |
| `sim` of `lost-bodies`, seed 1 | `blocks_kept`: heights 53 to 256 at no honest store | Every promise held |
| `drill` of `lost-bodies-drill`, seed 1 | `blocks_kept`: heights 82 to 320 | Every promise held |

With the store's mend alone, the simulation's nodes take the snapshot and every promise holds too.

The store's own test had pinned the loss: it stored a final block, skipped, and required the body to be gone.

## The checker

At the end of a run each honest store lists its bodies. "Some honest store has it" fails only when all lose the same block, which takes a
rare race. So each node is also held to what it reported or voted to finalize (S6, S7), which fails at the first node that drops a body.
The one excuse is a quorum that is Byzantine, had its disks replaced or left no record, since every quorum of finalize votes has stored the block.

Then each note and excuse was read for what it could hide. Each new violation has a doctored record in `tests/planted`.

| It let pass | Now |
|---|---|
| A final block in no store, as a note | `blocks_kept` |
| The same for a block that is old enough to be pruned by the end | `blocks_kept`, on one host. The lab now copies what a skip passes over |
| A node that lost synced blocks and fetched them again | `blocks_kept`: it reports a height twice |
| A block at a snapshot's height counted as skipped | The record says which were |
| A transfer whose first node was restarted could be refused by all others for ever | `not_lost` |
| A transfer that nobody ever answered | `not_lost`, if its first node was up |
| Any refusal for want of funds, true or not | `acknowledgment`, if the node's own chain had left it payable for a slot. Not judged at a node whose disk was replaced |
| Evidence that was lost or not passed on, unless honest nodes had also reported conflicting blocks | `evidence` |

**Still notes.** On many hosts, balances are checked only up to the first block with a transfer that has no receipt, and each host executes only
what its own nodes stored. Recovery and inclusion are not judged after a fork. A host that left no record already fails `merge`.
A drill lists a store's bodies by their index, and reads them only when they become final.

## What failed

`explore` does not find this bug. With both mends taken out, 5,000 seeds broke nothing. Half of the scenarios with `bare` were then given a
power cut and slow disks at the end of their stall, and 5,000 more did not find it either, so that was dropped. The two scenarios, and the
tests of the store and the replica, are what guard it.
