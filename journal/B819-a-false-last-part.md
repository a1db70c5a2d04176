# B819. A hostile leader can waste a whole body's execution

**Open.** Found by the reading in [entry 230](230-reading-parts-and-presuming.md), by a model.

**How it would show.** Each validator executes up to 2 MB for nothing, where the wire's table allows 600 kB. A third of the leaders can also have about 90 Mbit/s of junk relayed to each validator. Neither was measured.

**Cause.** The last part is executed before the join shows it to be false. No fix was tried.

**Test.** None. No adversary of the lab sends such parts.
