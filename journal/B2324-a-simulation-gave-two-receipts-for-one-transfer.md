# B2324. A simulation gave two receipts for one transfer

**Found by** a model, in [entry 409](409-the-final-runs-among-1200.md).

**How it showed.** In one simulation, an honest node gave a receipt for a second place in the chain. Seven of its nine validators ran their keys twice. The checker is suspected, by reading only. That seed showed it at 2bfb3b77.

**Cause.** It is not traced. With so many doubled keys the chain can fork, and the checker may not allow for that.

**Open.** Trace that seed.
