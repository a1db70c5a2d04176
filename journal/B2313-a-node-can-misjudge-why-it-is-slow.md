# B2313. A node can misjudge why it is slow

**Found by** a model, in [entry 456](456-why-a-node-is-slow.md) and a review of the design.

**How it showed.** A node judges its link and clock by six peers. Three liars among them can hide a fault from its status, and four can invent one. On many cores it also overstates `throttled`, which can raise an alert and hide other causes. On eight busy cores, 1.3% of throttling reads as 10%. Both were found by reading.

**Cause.** It goes by the middle of six soundings. Linux sums throttled time over processors, and the node divides that by wall time.

**Open.** No mend is named for the first. For the second, count the throttled periods.
