# B669. Colluders can win turns, and keep a stolen key seated

**Fixed in part.** Found by an independent review of the code, by a model.

**How it showed.** Among 1,200, a search of some seconds chose twelve of 399 colluders to rotate. The day's longest run of their leaders then grew from 11 to between 24 and 28. The stall that this causes was not measured.
Among 100, 33 colluders who had queued first kept a stolen key seated for 34 handovers.

**Cause.** The draw is known in advance, and picks a rank among the numbers in use, so each rotation shifts all higher ranks. And the queue is served in its order, one in a hundred at a time.

**Fix.** Under version 7 of the rules a lot falls on a *place,* and a newcomer takes a leaver's (`protocol/src/seats/places.rs`). Colluders who rotate among themselves keep exactly the turns that they had.
A lot that falls on an empty place is drawn again, and a new place takes an equal part from all the others. Among the founders the draw is as it was.

**Rejected.** Drawing a number until it is in use. Numbers lie vacant for 31 epochs, so 399 colluders can choose theirs among about 770. By calculation that gives them 49% of a chosen stretch, in place of 33%.

**Cost.** Each start and each handover walks over the epochs that changed the set.

**Left, and no order of the queue can mend it.** Let 34 owners of 100, none of whom has rotated before, order a rotation in one epoch. The chain is the same whichever of them has lost its key, and only one seat may change at a handover.
So whoever is served last waits for 34 handovers, and may be the victim. A higher limit would take away the overlap between one set and the next, on which proofs across epochs rest.
An owner who cannot wait can have the key convicted, which puts it first and burns the deposit.

**Tests.** `b669_…` in `crates/consensus/tests/transcripts` and in `crates/protocol/tests/seats.rs`, and `known_b669_…` in the second.
