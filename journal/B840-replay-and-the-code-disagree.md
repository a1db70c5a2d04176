# B840. The replayed spec and the code disagreed in six places

**Fixed.** Found by an independent review of the code, by a model.

**Cause.** Epochs, seats and presuming came to the code before the spec. In each place the spec or the replayer was wrong, and the code was right.

| Where | What was wrong | Fix | Test |
|---|---|---|---|
| `Accuse` in `Node.tla` | It halted on every fork, so it refused a node that follows E13. It judged old offences by today's quorum | It goes by `Spent.tla`, in the offence's own epoch | `haunted.json`, and a planted node that halts on a spent fork |
| `Computation` | It lacked the header's extension, so replay passed a node that let a leader name any next set | It has the extension | `ousting.json`, with that bug planted |
| The replayer | It dropped a node's refusal of a block | No block may be both valid and invalid | A planted node that refuses some blocks |
| `Presume` in `Node.tla` | It lacked the mirror and the block's role, and no model took the step | It has both, and `Presuming.tla` takes it | That model, `Refusals.tla`, and a planted starter with no mirror |
| `Together.tla` | It pooled all epochs, though their rounds repeat | Each line has its epoch's origin | Planted votes that count in the next epoch |
| `LinesOf` there | It knew a node by its number, which can be given out again | It knows a node by its key | `numbers.json`, which lasts over 31 epochs |

**A seventh place** came out of the new model. `Node.tla` counted a presumed block as justified even after a crash, so it would have passed a node that reported that block with no link to it.
A presumption now ends with its run.

**Scenarios that missed their cases.** No closing block of `trailing.json` became final by one that trails it. `trailed.json` has that case, and `cargo xtask traces` now fails if one of its own scenarios misses what it is for.
E7's planted bug runs on `latecomers.json`, and E5's on `epochs.json`. Only `Crossing.tla` shows that E6's witness is needed.

**A planted bug that had been dropped,** "a second answer from another run", is caught again. The comparison had not missed it. `planted` gave the spec a trace only as far as its first changed line, and that line was an input, since the driver asks the rules for their turn.
It now goes on to whole traces.
