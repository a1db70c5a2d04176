# B2008. A node that had just restarted took what the final state forbade

**Found by** an independent record of clients' requests, by a model.

**How it showed.** An account came to require tags while a validator was down. The validator got an untagged transfer while it caught up, said `pending`, and had it paid. Every other node said `tag_missing`.

**Cause.** A node that was behind put transfers into its pool by its old state, and sent them on. When it had caught up it found them in the pool, and said yes without looking again. Blocks allow untagged transfers for three slots after the change.

**Fix.** That rule has gone. A node that is behind holds the request outside its pool, and judges it once it is current. So what it refuses with `catching_up` is not paid through it either.
That also removes what [B173](B173-a-404-for-a-kept-transfer.md) had added, and with it B2023.

The other ways were worse. To send on only what no setting can forbid would hold back every untagged transfer, which is nearly all. A packer could screen tags, but would then drop in silence what a current node had rightly accepted a block earlier.

**Cost.** A transfer that reaches a node while it is behind begins its way only once the node has caught up. Its receipt from that node always waited for that, and now takes one more trip through the lanes and a round, about 0.6 s.

**Tests.** `b2008_…` in `crates/replica/src/mempool/tests.rs`. It fails without the fix.
