# B15. A node that had read damage ran on, with `/health` at 200

**How it showed.** With rot in a table of the index, look-ups gave 500 and were logged, and nothing else changed.

**Cause.** An error of the store ended the node only if the replica met it. The API answered the one request, and forgot.

**Fix.** Once a request has met damage or a bad read, `/health` and `/ready` are 500 until the process ends, and say that the store is damaged. The node does not stop: its supervisor would start it again,
and any client could then stop a validator at will by asking for one old block.

**Test.** `a_node_that_has_read_damage_says_so_and_is_neither_healthy_nor_ready`, in the node's `api`.

**Cost.** A load balancer drops a node for one bad block. After a restart the node looks healthy until it reads the damage again.

**Attacked.** An independent attack looked for a request that makes a sound store seem damaged, beside pruning, snapshots and fetched bodies. By a reading of the code there is none.

**Attacked again.** Real nodes that were archives with and without a gap, pruned, or begun at a checkpoint answered about 68,000 requests for blocks, headers, feeds and `/v1/sync`, with random and extreme numbers, while they restarted and caught up.
Upstreams meanwhile altered or swapped up to half of their answers. No request gave a 500, and no node panicked. No lie reached an archive's sweep, which was only read.

**Found by** the audit of the disk, at 1f00fe2.
