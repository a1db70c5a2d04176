# B833. At the peak load, a feed's stream brought nothing for 5 s

**Open.** Found by the story `peak`, in [a partial run](109-the-promises-run-by-run.md#a-partial-run-after-16).

**How it showed.** It happened four times with seed 316120.

**Cause.** Not traced.

**Test.** No expected failure. `blackbox/run peak-316120` showed it once.

**Played again** with that seed after nodes began to [refuse early](375-refusing-early.md), it did not show. By reading, a stream sends only heartbeats while its client is over its rate, and the story's readers share an address with its payers. That was not confirmed.
