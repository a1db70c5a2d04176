# B710. A watch trusted its first answer

**How it showed.** With no `--from`, `tessel watch` began at the last block of a node that was cut off, and printed an old payment as new. And once one node had left the account out of the first balances, every honest node was called a liar.

**Cause.** The Rust client's `Watch` took its start from one node, and never asked again.

**Fix.** It starts at the latest block of any node, and refuses one that is older than five slots and ten seconds. While an address is said to have no account, it asks all nodes for it that often, and after any statement that does not add up.
If one shows the account, its transfers since the start come late, in a statement of their own. Taking the nodes in turn, as the SDK does, would have let a stale one hold up deposits for a minute.

**Cost.** In a stall, or with a clock that far ahead, a watch needs `--from`. A frozen node delays each such inquiry by a slot, or two seconds if that is longer.

**Test.** Two tests named `b710_…`, in the node's `api`. Both fail without the fix.

**Found by** an independent test of the clients and the bridge, by a model.
