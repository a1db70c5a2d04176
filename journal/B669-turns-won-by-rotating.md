# B669. Colluders can win turns, and keep a stolen key seated

**Open.** Found by an independent review of the code, by a model.

**How it showed.** Among 1,200, a search of some seconds chose twelve of 399 colluders to rotate. The day's longest run of their leaders then grew from 11 to between 24 and 28. The stall that this causes was not measured.
Among 100, 33 colluders who had queued first kept a stolen key seated for 34 handovers.

**Cause.** The draw is known in advance, and picks a rank among the numbers in use, so each rotation shifts all higher ranks. And the queue is served in its order, one in a hundred at a time.

**Ideas, not tried.** Draw a number, and draw again while it is vacant. Put an owner who has lately rotated last in the queue. Both change the rules.

**Tests.** `known_b669` in `crates/consensus/tests/transcripts` and in `crates/protocol/tests/seats.rs`.
