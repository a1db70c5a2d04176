# B762. Rot that the disk reports was never healed

**Fixed.** Found by a model that read what the code assumes of Linux.

A bad sector fails every read. One in the newest snapshot failed every start, one in a body failed every fold that copies, and a pack was called mended though the write had failed.

**Cause.** Only wrong bytes counted as damage.

**Fix.** A start tries the older snapshot. A fold reads twice, and then files zeros, which count as a loss, and keeps the segment in `damaged`. The next fold writes anew a pack that could not be mended in place.

**Left.** [B768](B768-a-bad-sector-in-the-log.md). None of this was tried on a real bad disk.

**Test.** The three in `crates/store/tests/recovery.rs` whose names begin with `b762`.
