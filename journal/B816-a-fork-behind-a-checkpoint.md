# B816. A node cannot prove a fork from before its checkpoint until it has those headers

**Open.** Found by a model that read the journal for faults that were left.

**How it shows.** It is shown a rival certificate of an old round, and goes on with no evidence. If no peer has the old headers, that lasts for good.

**Cause.** The convicting link is in the headers that the checkpoint left out.

**No fix exists** short of putting every link in each checkpoint. The rival conflicts with no certificate that the node holds. Any quorum may have signed the missing link, so for each validator there is a history in which it is honest and the node sees the same.

**Test.** `known_b816` in `crates/replica/tests/sync/checkpoint.rs`.
