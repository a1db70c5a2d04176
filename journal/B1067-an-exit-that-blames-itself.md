# B1067. Damage to a block that is just becoming final ends the node, with the wrong reason

**Open.** Found by an independent test of the store, by a model, which met it several times in its soaks.

**How it shows.** A body in the open segment of the log is damaged or deleted just before its block is applied. The node exits, and says that it asked its store to apply a block without its body, and that this is a bug. The next start mends it, and nothing is lost.

**Cause.** By reading, the store drops the damaged body, and then takes the write that applies it for a mistake of its caller's.

**Fix.** None was tried.

**Test.** None.
