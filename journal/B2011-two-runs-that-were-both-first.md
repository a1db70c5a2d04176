# B2011. Two runs of one order both said that they were first

**Found by** an independent test of the clients, by a model.

**How it showed.** An order was paid. Half a second later another machine repeated it at a follower that lagged, and printed `"earlier": false` too.

**Cause.** Payers of one order sign the very same transfer, so that nodes carry it once. The receipt then fits both.

**Fix.** `send --order` adds up to 255 slots, by chance, to its transfer's life. Only the run whose transfer is in the receipt was first.

**Cost.** An order that waits for funds may stay payable for up to 17 minutes longer.

**Left.** Two runs that overlap draw the same number once in 256. Files, and the libraries' payers, still sign equal transfers, so their counts of earlier rows are only the nodes' word.

**Test.** `b2011_…` in the command line's `orders`. It fails without the fix.
