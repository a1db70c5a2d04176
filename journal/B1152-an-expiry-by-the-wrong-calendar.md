# B1152. After a change to more beats, an expired transfer was called unprovable

**Found by** an independent test of the core, by a model.

**How it showed.** A chain voted for 20 beats in place of 4. From the handover until the next block, `/v1/failures` answered `unprovable` for every expired transfer, and said not to try again. If the chain stalled there, so did every such proof.

**Cause.** The node dated the closing block by the calendar of the epoch that it began.

**Fix.** A failure's proof dates its block by that block's own epoch, whichever later one it is given. Every other place that turns a beat into a slot was read, and has the right epoch.

**Test.** `b1152_` in the protocol's `handovers`.
