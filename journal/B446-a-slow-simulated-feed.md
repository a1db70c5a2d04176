# B446. The simulator's feed is too slow after a long eclipse

**Open,** and the lab's own. `explore --seats`, seed 532: "exchange 0 is stuck at height 527, below 542".

**Trace.** It is not stuck. It reaches its nodes at 92.0 s, and credits 527 blocks until the run ends at 172 s: one in 152 ms, with no gap over 300 ms.
The simulated feed pays a round trip, of 151 ms on average, for each block, and a chain may make one in 200 ms. The real feeds stream, or take pages of 100.

**Not tried.** Several blocks in a turn. That changes the timing of every fault test with a feed, and so needs a second reader.

**Test.** `known_b446`, which also fails if the feed ever stands still for a second.
