# B2308. An honest validator is not voting at the end of a simulation

**Found by** a model, in [entry 409](409-the-final-runs-among-1200.md).

**How it showed.** In 20 of 97,168 simulations, an honest validator was not voting at the end. The cause is not known. `tessel-lab explore --seats --seeds 1 --first-seed 20512248` showed it at 2bfb3b77.

**Cause.** It is not traced.

**Open.** Trace that seed.
