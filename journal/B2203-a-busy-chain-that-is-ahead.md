# B2203. A busy chain that is ahead of its clocks runs at a quarter of its pace

**Found by** an independent test of wrong and differing clocks, by a model.

**How it showed.** A busy chain that is ahead of corrected clocks has only 27% of its room until they have caught up, where two thirds are promised. 27 beats of 100 passed, under any load.

**Cause.** By reading: such a chain waits for a beat and 500 ms between blocks. That was a beat and a half when a beat took 1 s, and it now takes 200 ms.

**Open.** Wait half a beat in place of 500 ms, in the code and the specification.

**Test.** `known_b2203_…`, in the lab's `slowness`.
