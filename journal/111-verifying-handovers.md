# 111. Verifying handovers

2027-01-08.

**The problem.** A saved receipt must verify from the genesis alone, after every founder has left. Clients are upgraded slowly, so they should be able to do that before any chain changes its validators.

**The design.** A `Chain` is a chain in one epoch, and a handover gives the next. Whatever concerns a block is checked against the chain in that block's epoch, so no verifier gained a parameter.
`Members` alone says who may sign and what a quorum is. `Chain::size` and `quorum` stay as shorthands, and a table by number uses `Members::width`.
A file carries its handovers in one more field. A wrapper around the proof would have been less code, but would have moved every field of a saved receipt at the first handover.

| Among 1,200, for each handover | Time | JSON | Borsh |
|---|---|---|---|
| Nobody changes | 1.4 to 1.5 ms | 2,453 | 971 |
| Twelve leave, and twelve join | 15 to 18 ms | 8,061 | 3,361 |

Those are three runs over ten handovers, in a development build on a shared machine. With one a day, a receipt grows by 0.9 to 2.9 MB a year, and takes 0.5 to 6 s longer to check. Checking the newcomers' proofs together might save 40% of that.
The SDK was not timed at that size. Whoever saves many receipts should keep the handovers once.

## Three wrong turns

1. **`verify` first followed handovers by itself.** A node could then attach true ones to a true balance proof. A client that knew only the genesis would accept it, and read a beat of 20 in a slot as one of 4.
   It would take slots for closed that were still far off, and a withdrawal queue would pay twice. So `verify` refuses handovers, and the reader of a file asks for the later chain first. The SDK's client uses verifiers that refuse them too.
2. **A cursor first named the epoch of its own block.** After a closing block, the old quorum could then go on with a plain child, beside the new epoch's first block, and no two votes would conflict. A cursor now names the epoch of the *next* block.
3. **Evidence of version 3 could hold headers of version 4,** since a closing block is well formed there. One validator could propose two, and make every node's evidence unreadable to older clients, with any later proof of a fork in it.
   Such proposals are now refused, and are no offence. Two votes for them still are.

Comparing proofs had a trap of its own: trailing blocks have the heights and rounds of the next epoch's first, and looked like a fork. `tessel verify` leaves them out, and looks for evidence under each origin by itself.

## Tests

`protocol/tests/handovers.rs` makes 45 files, on a chain of each version, and requires each false one to fail for its own reason. The SDK and `tessel verify` judge the same files.
It failed when we took out, one at a time: the origin in statements, the refusal of trailing blocks, the rule for a child's role, the cursor's epoch, the rounding of the first beat, and a newcomer's proof of possession.

**Not done.** Nothing protects against retired keys yet, but for the verdict's saying what it assumed. The black box's verifier and the contract read version 4, and stay in epoch 0. [112](112-what-nodes-still-need-for-epochs.md) has the rest.
