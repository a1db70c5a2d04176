# B2234. `send --nonce` signed orders and changes of settings

**Found by** an independent test of the clients, by a model.

**How it showed.** An order was hurried by the nonce that `transfer submit` had printed. The next plain `send` went out as the next order, and a minute later all were refused. What read as a payment of 0 named a spending key.

**Cause.** Nothing checked that the nonce was plain, and the journal counted on from any.

**Fix.** Such a nonce is refused, and the message names `--order`. Progress lines say "order 17". Records with such nonces still say which id is paid, but count no payments. An open try with one is asked about, and never lends its nonce to another.

**Left.** An order's number that was used up in this way stays used. That such a try has expired unpaid is taken on a node's word, since it has no proof.

**Test.** `b2234_…`, in the command line's `crossings`. It fails without the fix.
