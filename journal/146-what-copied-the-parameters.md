# 146. What had copied the parameters

2027-01-08.

**The problem.** A header has a beat, and a beat means something only with its epoch's `blocks_per_slot`. A body spells each expiry as a distance from its block's slot, so a wrong calendar even gives other transfers.
The node read old blocks by the latest epoch, and the API and the store read new ones by the genesis. A node that is executing blocks of 20 beats while its epoch has 4 would have taken slots for closed that were years away.

**The choice.** `Chain::date_of(header)` gives what never changes, and `Chain::of(header)` the rest. `Tip` lost its bare beat, so that the compiler found its users. The API's `chain()` became the latest epoch's.
A `Beat` that carries its epoch would have found every user, but is in every signed header and in the spec.

| What | Would have | Now |
|---|---|---|
| The pool | Kept the old fees, room and allowance | Follows when the closing block is *settled*. Sooner, it would refuse a transfer for its fee that the closing block has paid |
| Old bodies | Been named by the new shards, so that honest peers were liars | Go by their own epoch's rules |
| `keep_hours` | Kept a fifth of the time, after 4 beats became 20 | Counts each epoch's blocks by its beats |
| Snapshots | Been asked for at a height that nobody had kept, for up to 1,280 blocks | Each epoch has its own interval |
| `tessel send` | Paid the genesis's fee, or refused the new one as too dear | Takes both from verified handovers |
| The status page | Shown wrong times, and offered receipts that did not verify | Fetches the handovers. That was not tried in a browser |
| L4's timer | Let the chain run up to 2.4 s ahead of every clock | See below |

**The timer** was not foreseen. The first 24 random scenarios found it in three. The first short beat begins when the closing block's long one ends, but a voter's timer lets it vote one *new* beat after the parent.
A node now pauses before it enters such an epoch, by the clock or as long by its timer. The old rules are idle then in any case. A term in L4 would have changed the spec for one block in a chain's life.
A node that restarts within the pause does not wait, so if a quorum does, the chain can still be ahead by less than one old beat.

## Checkpoints

They had refused chains with epochs. Now that any chain can have one, a checkpoint holds its handovers, and a new node writes them with the block in one batch before it starts.
Peers already served old rounds in their own epochs, so only the asker changed: it checks each batch in one epoch, and compares the certificates with its store.
One certificate comes with neither: that which justified a handover's last trailing block. The node asks for it by E7. The file could have held it, but only a block's body gets it from the API, and that may be pruned.
No checkpoint is of a closing block, since its node would have to begin halfway through a handover.
