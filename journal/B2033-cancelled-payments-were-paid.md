# B2033. Cancelled payments were paid

**Found by** two independent tests, of the limits and of clients' records, by a model. It is the cause of B1850.

**How it showed.** A payment and its dearer cancellation both waited through a stall, and the payment was made:

1. One time in ten, if other payers cancelled too.
2. Four times in five, if the lanes were full.
3. Half of the time, if the two were sent to different sides of a split.

**Cause.** A block ran its batches by date, so a packer dated a cancellation's batch back. That took other payers' first payments back with it, and went at most two blocks. A full lane had no room for a cancellation.
The pool also took a rival for doubtful until the next block, and sent no such thing into crowded lanes. After a split, the first leader has only its own side's batches.

**Fix, of the first two.** [A block takes the dearest rival](751-the-dearest-rival.md) that its leader holds, and no batch is dated back. The pool sends a replacement at once, and a full lane has room for it.
The first fix still sent it within the pool's pace, which a backlog uses up. Another independent test lost 20 of 20 that way, whenever the wallet had an earlier nonce pending or the backlog paid as much.
So one that outbids a transfer which has gone is now outside every brake of the pool. Each packer's allowance for a node bounds how many go ahead there.
A rival that a stranger has signed, with a higher fee, no longer harms the true cancellation either.

**Open:** the third. The same can happen when the first leader after a stall has just returned. [The decision](751-the-dearest-rival.md#what-is-left) has what a mend would need.

**Tests.** `b2033_…` in the ledger's `batches` and `release`, and the lanes' `carrying`. Each fails without its part of the fix. `known_b2033_…` in `crates/replica/tests/cluster/rivals.rs` shows what is open.
