# B2026. The relayer did not see a fork while it had deposits to mint

**Found by** an independent test of the bridge, by a model.

**How it showed.** After the first of 150 mints the chain forked. The alarm came 149 EVM blocks later.

**Cause.** A feed looks for forks only while it is read, and the relayer served its whole line between two blocks.

**Fix.** From the second deposit, block or stage of a run on, the feed is read ahead, and a fork ends the run. Blocks that were read before it are still noted, so refunds miss none. A second feed would have doubled the checking, and asking only for evidence would have missed two branches that have none. The relayer no longer says that the chain has forked when its watchers have closed the bridge.

**Test.** `B2026` in the bridge's `delays`. It fails without the fix.
