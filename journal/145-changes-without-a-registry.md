# 145. Changes without a registry

2027-01-08.

**The problem.** New chains have 20 beats and 8 MB in a slot. A running chain of rules 3 or 4 could never have them, since nothing closed its epoch, and under rules 5 the terms could not differ.
[114](114-what-epochs-still-need.md) planned *signals*, counted in a registry in the state, and read when the epoch closes.

**Why that plan failed on paper.** A plain header of version 3 has no field that could commit to a registry, so old chains needed a second way in any case.
And a node's epoch follows finality, not execution ([113](113-handing-over.md)), so it has no state from which to read the terms.

**The choice** is [E8](../docs/protocol/epochs.md#epochs): one block carries every approval in one signature, and closes the epoch. That is one mechanism for all rules. No header, proof, snapshot or verifier changed.

| Question | Chosen | Rejected |
|---|---|---|
| When is a change made? | At once, or from a slot that it names | At the next timed close. Rules 3 and 4 have none, and with no state a hostile closing leader could leave it out, for a day each time |
| Who collects? | Everyone. An approval is about 300 bytes, so among 1,200 a validator sends 0.7 Mbit/s, by calculation, and only while a change is pending | Every 64th leader. `tessel status` could then not say who is missing |
| How is an approval withdrawn? | It names a period of 8 slots, and lapses after the next | Binding it to the epoch alone. That may last for ever, so one liar could keep a signature for years |
| Whose time? | The last final block's | Each validator's clock, so that a wrong one would silently lose its voice |
| What about a file that is left behind? | A change names the parameters that it starts from | Deleting the file, which an old disk brings back |
| How does the node learn of it? | It reads `data/approval.json` four times in a slot | The config, which takes a restart. A route, since the API is public |
| How does a node without the body learn the terms? | With a poll's answer, checked against the header | Fetching the body, which may be pruned. Terms in the header, which is a new format |
| A number for this rule? | None. It is the way out of any rules, and takes five sixths who run it | Rules 6, which no old chain could have reached |
| May the rules fall? | No | Later rules will keep state that earlier ones cannot |
| Which records have version 6? | All | Moving at the handover. Version 5 implies the genesis as the witness, which is false for a validator that is wiped after a handover and rejoins in epoch 0 |

**What it costs.** A follower hears of a change only when it is made. Where every first block closes its epoch, as with `epoch_slots` 1 on very slow links, approvals may never be in time, since each epoch needs new ones.
Two proposals for one round are no provable offence if one of them ends an epoch of version 3 ([111](111-verifying-handovers.md)).
