# B1051. Under version 7, a chain with no timed epochs could change nothing else

**Fixed.** Found by an independent test of upgrades, by a model.

**How it showed.** A chain of version 4 voted for version 7, as the changelog advises. Every later change of fees or capacity was refused, since `epoch_slots` was 0.

**Cause.** [B903](B903-a-deposit-frozen-without-end.md)'s rule refused every change that leaves `epoch_slots` at 0, and not only one that makes it so.

**Fix.** A chain that is under version 7 with no timed epochs may keep that. It can have come there only from version 5 or before, so no deposit waits to thaw.

**Test.** `b1051_…` in `protocol/tests/changes.rs`, and the tester's script on real nodes.
