# B2309. Two simulated nodes went on after a fork and a restart

**Found by** a model, in [entry 409](409-the-final-runs-among-1200.md).

**How it showed.** In one simulation, two nodes knew of a fork, restarted, and went on finalizing. The simulator's store is suspected, and no real node has been tried in that story. `tessel-lab explore --seats --seeds 1 --first-seed 20282037` showed it at 2bfb3b77.

**Cause.** It is not traced. The simulator's store is blamed by reading only.

**Open.** Trace that seed, and play its story on real nodes.
