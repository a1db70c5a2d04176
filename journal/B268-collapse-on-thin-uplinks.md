# B268: throughput collapses on thin uplinks

**Open, and new since af2bef64,** where the same story held with 2 MB in a slot. `slow_uplinks` offers four validators 5,000 transfers a second for 30 s, on uplinks of 10 Mbit/s that they are not told of.
With seed 878700 at 8316f049, 58,091 transfers were unsettled 90 s after the load had ended. No answer was wrong, and finality never stopped for over 5.5 s.

At the end every other round was lost, and the block after it held six transfers, every five seconds. That fits a loop: queues make the links look slow, a leader on slow links may fill 2 MB, that round is lost,
and the block after a skip is held to 512 bytes. Larger slots, a quicker pace of shards and more forwarding all feed it. It was not traced, and nothing has been tried.

**Test.** `blackbox/run slow_uplinks-878700`, which needs root, failed in its one play. There is no expected failure in CI.
