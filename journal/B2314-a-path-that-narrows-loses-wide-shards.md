# B2314. A path that narrows loses wide shards

**Found by** a model, in [entry 535](535-a-leaner-wire.md) and a review of the design.

**How it showed.** If a path narrows, wide shards are lost on it for up to 46 s. With `ip_no_pmtu_disc` on, a narrow path passes as wide. The second was found by reading. The simulator has no wide shards.

**Cause.** A path is probed only every 45 s, and no socket sets "don't fragment".

**Open.** Set it on probes. No mend is named for the first.
