# B819. A hostile leader can waste a whole body's execution

**Fixed.** Found by the reading in [entry 230](230-reading-parts-and-presuming.md), by a model.

**How it would show.** Each validator executes up to 2 MB for nothing, where the wire's table allows 600 kB. A third of the leaders can also have about 90 Mbit/s of junk relayed to each validator. Neither was measured.

**Cause.** The last part is executed before the join shows it to be false.

**Fix.** A validator executes at most 600 kB of a round's parts, counting those that the leader has given up. The rest waits until the joined body has the header's root.
The relaying is unchanged: it has the bound of an honest leader's full block.

**Cost.** In a body of over 600 kB, the last part is executed after the join, and no longer beside it.

**Test.** `b819_…` in `crates/replica/src/execution/tests.rs`. No adversary of the lab was aimed at this.
