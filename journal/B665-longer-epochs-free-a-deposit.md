# B665. A change to longer epochs frees a deposit early

**Fixed** in version 7 of the rules. Found by an independent test of epochs and seats, by a model.

**How it showed.** `withdraw` paid two or three epochs after the key had left, where 31 are promised. The key stops answering for its offences at the same time.

**Cause.** A departure fixes the slot at which its deposit thaws, by the length that epochs had then. So the time is kept, and the count is not.

**Fix.** A departure lasts until both its slot and its 31st epoch. That changes which blocks are valid, so a chain under version 6 must vote for 7. The registry's format is the same, and earlier departures count too. It caused [B903](B903-a-deposit-frozen-without-end.md) and [B904](B904-a-genesis-that-the-sdk-refused.md).

**Test.** `b665_…` in `crates/protocol/tests/seats.rs`, with longer epochs and with shorter ones. `known_b665_…` shows it under version 6.
