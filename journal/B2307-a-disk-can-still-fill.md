# B2307. A disk can still fill

**Found by** a model, in [entry 555](555-bodies-that-fit-the-disk.md).

**How it showed.** A disk fills, and the node stops, if keepers give no proofs or `keep_hours` is set. Indexes have no bound when eras are on a second disk. No real validator has run on a small disk.

**Cause.** Early pruning needs the keepers' proofs, and goes by the disk of the eras.

**Open.** No mend is named.
