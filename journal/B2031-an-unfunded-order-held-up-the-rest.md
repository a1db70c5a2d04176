# B2031. One unfunded order held up its account's later ones, and its own cancellation

**Found by** an independent test of the core, by a model.

**How it showed.** Beside a strict lane, a wallet with the funds for 99 of 500 orders sent one more of a single unit, and cancelled an unpaid one. Both were `pending` for good.

**Cause.** An idle wallet may send one order, and that was its lowest number, whether or not it could be paid.

**Fix.** Only orders that can run have a place in [the outbox](750-an-outbox-for-each-wallet.md), or count towards a wallet's long run, for which a node says `busy`. The rival of an order that cannot run can run at once.

Reading for the same mistake found another way. An order whose payee has come to demand a tag still counts as runnable, and a strict packer calls it early for ever. The pool gave such an order back only if it had been packed, so it would have kept the wallet's one place.
What a packer calls early is now screened by the next final block too.

**Tests.** `b2031_…` in `crates/ledger/tests/ledger/orders.rs`. Both fail without the fix.
