# B2319. A burst waits for over three slots

**Found by** a model, in [entry 409](409-the-final-runs-among-1200.md).

**How it showed.** Among 1,200, a burst of 45,000 transfers a second waits 14 s at p99, and a region's death at 30,000 costs 8.1 s. At 10,000, one gap of 1.5 s has no known cause.

**Cause.** It is not traced. Blocks of 2 MB bound the burst.

**Open.** No mend is named.
