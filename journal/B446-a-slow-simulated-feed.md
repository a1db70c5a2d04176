# B446. The simulator's feed was too slow after a long eclipse

**Fixed,** and the lab's own. Found by `explore --seats`, seed 532: "exchange 0 is stuck at height 527, below 542".

**Cause.** It was not stuck. It reached its nodes at 92.0 s, and credited 527 blocks until the run ended at 172 s: one in 152 ms, with no gap over 300 ms.
The simulated feed paid a round trip, of 151 ms on average, for each block, and a chain may make one in 200 ms. The real feeds stream, or take pages of 100.

**Fix.** It takes a page of 100 in one turn if its node has that many more. Otherwise it takes one block as before, so a run in which no feed falls that far behind is unchanged.

**Test.** `b446_the_simulated_feed_catches_up_after_a_long_eclipse`.
