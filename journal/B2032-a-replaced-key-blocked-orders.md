# B2032. A spending key that had been replaced still blocked its account's orders

**Found by** an independent test of the ledger, by a model.

**How it showed.** A stolen key signed each of the next orders four times, with a fee of nine tenths of the balance. Twenty slots after the key was replaced, those numbers could be neither paid nor cancelled: the nodes asked for a higher fee than the account had.

**Cause.** The pool screened a transfer again only after blocks had left it out, and one that waits for funds is not sent. It then took the fees of four such rivals at their word.

**Fix.** A block that changes an account's settings makes the pool give back all of that account's transfers that they now forbid. Whatever the reason, a rival that the final state would refuse gives its place to any newcomer.
An order that can run is also taken past rivals of which none can, as a plain transfer was.

**Cost.** Two reads of the settings for each sender in the pool that a block touches. A fifth rival costs up to four screenings.

**Tests.** `b2032_…` in `crates/ledger/tests/ledger/orders.rs`. Both fail without the fix.
