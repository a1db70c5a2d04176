# B2265. A cancelled row stopped the whole file

**Found by** an independent test of the clients, by a model.

**How it showed.** A row with a wrong address was cancelled, and the wallet covered the other row. `pay` sent nothing, and asked for funds. Release 0.4.0 paid that row.

**Cause.** B2010's check took a row whose payee has no account for one whose number is unused.

**Fix.** That rule is gone, and such rows are looked up like the others.

**Cost.** A short wallet that has paid orders is refused later, if the payees are new.

**Test.** `b2265_…` in the command line's `orders`. It fails without the fix.
