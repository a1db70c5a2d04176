# B188. A node that caught up spent its peers' rations on its own repeats

**How it showed.** With four validators and nobody lying, finality took 20 to 48 s after a needed validator's downlink had been cut for 12 s. One that was five minutes behind took a minute to return, with no fault at all.

**Cause.** It asked again every 400 ms at 25 MB a second, and never backed off. Each peer charged every repeat, and every body that it cut, against 64 MB, and then dropped requests in silence.

**Fix.** Windows, and rations that wait: see [98](98-congestion-control.md). The rest of that minute was execution: see [99](99-what-a-restart-keeps.md#the-last-state-of-a-chain-that-moves).

**Tests.** `b188_…` in `replica/src/sync/asking/tests.rs`, and two in `replica/src/sync/tests.rs`.
