# 113. Handing over

2027-01-08.

Running nodes now close an epoch by time, and hand over to the same validators, by [E1 to E7](../docs/protocol/epochs.md#epochs). [112](112-what-nodes-still-need-for-epochs.md) listed the work.
It takes rules 5 and `epoch_slots`. New chains keep rules 4, since the bridge would lose every deposit after the first handover ([B240](B240-what-cannot-follow-a-handover.md)).

## What was decided

| Question | Answer | Why not otherwise |
|---|---|---|
| One replica or two? | One. Once the handover is synced, the rules, the certificates and the dissemination begin anew on the next `Chain` | A second replica would have to take over the pool, the waiting clients, the jobs under way and the store's writer |
| Does the epoch follow finality or execution? | Finality. Execution may be epochs behind, and takes each block's own `Chain` | A node that takes a snapshot never executes the closing blocks. This works since rules 5 have terms that need no state |
| How does a message name its epoch? | By a tag of 20 bytes: the number, and 15 bytes of the origin. Epoch 0 has none | With a number alone, an honest signature over a rival origin looks like a lie, and its sender would be ignored just when it holds the evidence. 20 bytes is what a shard has left |
| How does a latecomer learn of a handover? | From the certificates that closed the epoch, and then by ordinary polls in that epoch | A request for handovers would let it skip the justifying certificates, which S6 needs |
| Where are handovers kept? | At the end of the store's manifest, which is unchanged while there is none | They are needed whole at every start |
| Which records have version 6? | Only those of chains with epochs | Others then stay readable by the release before |
| What is `Terms::blocks`? | Zeros, under rules 5 | No key retires, so nothing needs it. It would take all of an epoch's headers, which a node that is filling in history lacks |
| Who leads? | As before, by the chain id and the round | Seeding with the origin lets the closing leader grind. It matters once seats change |

## What was learnt

- **A certificate that reaches the disk after the handover counts as the next epoch's.** So a node takes none between writing the one and entering the other.
- **A closing block's proof cannot be abridged if it ends in trailing headers.** They are not final, so no route gives them later.
- **Two nodes that have both moved on must not answer each other's old answers,** or E7 makes them do so for ever.
- **The clock's exceptions for the genesis are not for origins.** The first block of a chain must wait for its time, but an origin may be ahead of the clocks, as any block may.
- **A record with no witness must not be carried.** `Crossing.tla` has the counterexample: a wiped validator rejoins in an old epoch, where liars may have any share, and is then carried into one where it had voted.
