# B840. The replayed spec and the code disagree in six places

**Open.** Found by an independent review of the code, by a model.

All were read, and none was run.

| Where | What is wrong |
|---|---|
| `Accuse` in `Node.tla` | It halts on every fork, so it would refuse a node that follows E13. It judges old offences by today's quorum |
| `Computation` | It lacks the header's extension, so replay would pass a node that let a leader name any next set |
| `IGNORED` in the replayer | A node's refusal of a block is dropped, so two nodes may disagree on one |
| `Presume` in `Node.tla` | It lacks two of the code's conditions, and no model takes the step |
| `Together.tla` | It pools all epochs, though their rounds repeat |
| `LinesOf` there | It knows a node by its number, which can be given out again |

Besides, `trailing.json` seems never to reach its case, and `epochs.json` passes with E7 switched off ([entry 230](230-reading-parts-and-presuming.md), [entry 115](115-testing-handovers.md)).

**Cause.** Epochs, seats and presuming came to the code before the spec. No fix was tried.

**Test.** `known_b840` in `xtask/src/replay/run.rs`, for the third.
