# B1186. One wrong bit in `store/outgoing` stopped a lone validator, though its era had a sound copy

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** The bit was in a block since the newest snapshot. The store went back, and waited for that body for ever.

**Cause.** A recent body was read from its era only if the file in `outgoing` could not be opened.

**Fix.** A node that has gone back [reads a body's other copies](B1058-zeros-from-a-disk-that-dropped-out.md). Those now include the era's file, and any that it replaced. A page in `outgoing` that cannot be read at all still fails every start, as in [B768](B768-a-bad-sector-in-the-log.md).

**Test.** `b1186_` in `crates/store/tests/set_aside.rs`, and the tester's script on a real node.
