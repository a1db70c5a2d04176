# B20. A stray later block hid a fork from two connected honest validators

**How it showed.** A quorum gave two validators conflicting final blocks, and then showed both a much later header with its certificates. They talked for 30 minutes, and had no evidence.

**Cause.** Statuses carry only the highest certificates, which were now the stray block's. Polls went from the highest justified block, or not at all if the last final block was dated ahead. Every way of comparing branches
depended on something that the culprits could set.

**Fix.** A node that holds a finalize certificate above its last final block asks a random peer, once in a slot, for what follows that block (`compare_branches`). The node whose block is the earlier
has such a certificate from the other's status, stray or not, and the answer has the link that ends in its round or jumps over it. If both are of one round, it has the other's finalize certificate.

**What was not enough.** Sending some polls from the last final block: a node polls only while a block is overdue, and the culprits date the blocks. Asking in every slot works, and broke the bound of 80 deliveries on a healthy chain.

**Tests.** The two `a_fork_is_proved_although` in `cluster`.

**Cost.** One request in a slot for a node that is behind. No message changed.
