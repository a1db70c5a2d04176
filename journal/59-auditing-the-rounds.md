# What two audits of the rounds found

Both were of 1d500ec, for about twenty minutes each: one for capture and halts, and one for promise 4 and wrong answers. Neither found a false proof, a lost block or a way to keep the lead.

| Finding | Cause | Mend |
|---|---|---|
| **Three colluders who lead in a row halt the chain for good,** on `world`. 13 of 40 did so in every run | One has a skip vote cast early, and voids it with its call. Another seems absent and present by turns, and each new vote for the run put the repeat off | Nothing puts a repeat off. The longest gap is then under 20 s in all 16 runs (`tests/halts.rs`) |
| **A colluder's round costs the next honest leader its own:** 43 of 52 | A certified body was not fetched while its shards seemed to be arriving, and one shard now and then kept that up | That exception is deleted |
| **A wiped validator votes twice,** with under a third lying | A peer that had been moved, with its record and no store, answered with no certificates and was counted | It answers as if it had no record until the store has caught up with it. Skip votes are in no record, so that is partial, and such a peer is documented as an old disk |
| `signer init` could not end a stall | The new record denied the votes in the store, and was given up again | It begins above the store's certificates |
| `signer init` forgot the vote that the old record was given up for | | It begins above that too |
| One bad leader makes validators say "stalled" on links of 290 ms | The stall's 4 s do not grow with the round's timer | Only the documents. A longer stall would make restarts on slow links late |

**Why the tests had missed them.** The lab's adversaries attack the timers that we had listed, and the repeat and the fetch's grace were not on the list. Each was a harmless economy: say nothing twice, fetch nothing that is
on its way. The three faults of the record were on paths that only an operator takes, and the tests took them only with validators that had never voted.

**A first mend was too narrow.** It exempted only the vote for a run from putting the repeat off. Any other new thing to say would have done as well, so the rule itself changed.

The mends have not been audited in their turn, beyond one reading. A flag in the store, set at founding or on rejoining, would close the third finding wholly.
