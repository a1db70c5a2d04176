# A replica made of parts

*First written on 2027-01-04.*

**The problem.** The replica was one struct of 32 fields, with its methods in 17 files that imported each other in a circle. Four files
set a block's place, and `act → accept → tell_rules → act` re-entered. Nearly every finding of [the first audits](46-audits.md) lay
between two of those files, where each relied on something that the other did not promise.

**Options.**

| | For | Against |
|---|---|---|
| Parts that are lent `&mut` to the chain | The least code | Any part could still move a block |
| A thread and a mailbox for each part | Isolation for certain | The order of effects would depend on the scheduler, and a seed would no longer replay a run |
| Notices in a first-in, first-out queue | The simplest router | It changes the order: a steward would announce a certificate after the rules' next decision, and not before |
| **Notices in the same list as outputs, followed depth first** | Chosen. The order is that of the nested calls that it replaces, and no part is on the stack while another runs | A flow that needs a notice's result is two calls with a `route` between them. |

Only the chosen one was built. A part gets a `Context` and `&Blocks`, so the borrow checker keeps it from changing the chain, and a test
keeps the imports one way. The rules' decisions are notices too, which is what ended the re-entry.

**How we knew that nothing changed.** `tessel-lab fingerprint --seeds 400` hashes every message, job, write and event of 400 random
scenarios, with its time. Those include crashes, forks and the unscripted adversary. Each of these commits gave the same 400 hashes as its parent:

| Commit | Moves |
|---|---|
| 1976756 | The context, the peers and the jobs |
| 63fd0a8 | `chain` |
| 4a9ab59 | `mempool` |
| a9c9a5b | `evidence` |
| 2c5e126 | `dissemination` and `execution` |
| 3b12a06 | `sync` |
| 8b97531 | `validator`, which leaves the router |

Two commits between them change behaviour, each by itself. d243597 compares a message's certificates with the signing record in one
place, where the chain used to ask the validator. f0e94b4 came from the fingerprints: three seeds differed after the first try at
`dissemination`, all with a hostile steward that repeated another's preview. We guessed the cause wrongly twice. In the end the old code
had gone on from an execution whose first parts it no longer held, which was harmless, and we made it do as the new code does.

The simulator has no followers, so the fingerprints say nothing of them. Their own tests passed. A follower now makes the same calls to
spread evidence as a validator, and its link drops them.

**Speed.** 64 validator processes on `world` at 3,000 transfers a second for 60 s, on 32 cores of an EPYC, alternately, with seeds 41 to 43:

| | Wait, p99 (ms) | Final, p50 | Final, p99 | Cores each |
|---|---|---|---|---|
| Before, d243597 | 4,386, 4,355, 4,366 | 316, 278, 294 | 401, 422, 387 | 0.183, 0.172, 0.174 |
| After, 8b97531 | 4,348, 4,390, 4,359 | 285, 304, 295 | 384, 459, 431 | 0.172, 0.175, 0.176 |

**Size.** Without its test files the replica had 4,655 lines at 3d11e99, 5,657 once the audits' findings were mended, and 6,682 after
this. That is 18% more, for signatures that now name what they use, the notices, and each part's imports and stated invariant. The router
has 453 lines, which is longer than we wanted: it is two `match`es over 12 messages and 22 notices, and the order of a review.
