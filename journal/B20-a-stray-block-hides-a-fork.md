# B20. A stray later block hid a fork from two connected honest validators

**How it showed.** A quorum gave two validators conflicting final blocks, and then showed both a much later header with its certificates. They talked for 30 minutes, and had no evidence.

**Cause.** Statuses carry only the highest certificates, which were now the stray block's. Polls went from the highest justified block, or not at all if the last final block was dated ahead. Every way of comparing branches
depended on something that the culprits could set.

**Fix.** Once in a slot, whatever its state, a node asks a random peer for what follows its own last final block (`compare_branches`). For the node whose block is the earlier, the answer has the link that ends in that
round or jumps over it. If both are of one round, it has the other's finalize certificate.

**What was not enough.** Sending some polls from the last final block: a node polls only while a block is overdue, and the culprits date the blocks.

**Tests.** The two `a_fork_is_proved_although` in `cluster`.

**Cost.** One request in a slot for each node, and an answer of one to three datagrams. No message changed.
