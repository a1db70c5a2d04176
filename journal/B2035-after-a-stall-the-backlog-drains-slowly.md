# B2035. After a stall the backlog drains slowly

**Found by** a drill among 1,200 and a review of the design, by a model.

**How it showed.** After a stall of 23 s among 1,200, the backlog drained at a fifth of what the chain can pay, and the p99 wait was 18 s. Simulations have since improved by a fifth to a half, and that size has not run again. It drained at 6,000 a second, on a chain that pays 30,000. Six rounds were lost, and most blocks were under half full.

**Cause.** Each pace follows what was lately done, which after a stall is nothing. Clients also scatter their nonces over nodes.

**Open.** [A wider window](B2034-empty-blocks-beside-a-backlog.md) cut the drain from 6.7 and 9.6 s to 5.4 s, among 40 simulated validators with one seed each. A pool's pace still follows what was lately packed.

**Test.** `known_b2035_…`, in the lab's `slowness`.
