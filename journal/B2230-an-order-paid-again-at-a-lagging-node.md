# B2230. A final order was paid again as an id if the first node lagged

**Found by** an independent test of the clients, by a model.

**How it showed.** The first of three nodes was a follower that had been cut off for 10 s. `send --id 17` paid again what order 17 had paid, and so did a file whose header had changed.

**Cause.** The first node's "not paid" was conclusive, unless its last block was over 30 s old.

**Fix.** The latest proof of any node says whether the account takes orders. If it does, every node is asked, and any receipt counts. A denial counts only from a node that has that proof's block and still gets new ones. See [702](702-whose-word-counts-about-the-present.md).

**Cost.** Only for ids that are numbers. If the account takes orders, they may wait a slot for a block, and each node gets each look-up. A node that is frozen, down or behind costs up to 8 s more.

**Left.** An order that is still pending, as in B1770. With one node, an order that became final in the slot in which that node was cut off, or an account that has allowed orders since.

**Test.** `b2230_…`, in the command line's `crossings`. It fails without the fix.
