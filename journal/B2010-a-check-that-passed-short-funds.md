# B2010. `pay --check` passed orders that the wallet could not cover

**Found by** an independent test of the clients, by a model.

**How it showed.** The wallet held 5,069, and the orders added up to 7,500. `--check` exited 0, and `pay` paid two of three people, whichever came first.

**Cause.** Only the chain knows which orders are paid, and the check did not ask. It left fees out too.

**Fix.** If the rows and their fees exceed the balance, rows are looked up until the rest is covered or the unpaid ones are too much. A block with many of them is fetched whole. `pay` itself does the same before it sends anything, as it does for ids. It leaves out the rows that nodes will refuse, and one that alone exceeds the balance, since those take nothing from the others. `--check` fails for them too. A spending key's reserve is counted.

**Cost.** One more request for each file. A second run of 20,000 orders from a wallet that they had nearly emptied took 13 s at 200 ms, against 8 s from a full one. If a wallet that has paid other orders is short by a little, nearly every row is looked up, 64 at a time.

**Left.** `pay` counts no records and no raised fees, so a wallet that is short by only those is paid in part. `--check` counts a record for each page, even one that the wallet has.

**Test.** `b2010_…` in the command line's `orders`. It fails without the fix.
