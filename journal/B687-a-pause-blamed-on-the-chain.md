# B687. A node's own pause was shown as the chain's delay

**Fixed.** Found by an independent test of the pages in Chromium, by a model.

After 25 s the chart had tall bars, and the banner blamed the leaders.

**Cause.** Both took the time at which this node saw a block for the time at which it was final.

**Fix.** A node that has not run for 4 s gives no times for the rounds that began before it resumed, in its metrics too. The banner says that the node is behind if it knows of later blocks, and otherwise names that as a possible cause.

**Left.** A node that is briefly cut off still shows its own delay. The chart's title now says whose it is.

**Test.** `b687` in `sdk/test/pages.drill.ts`, and the second of [B684](B684-final-rounds-shown-as-missed.md).
