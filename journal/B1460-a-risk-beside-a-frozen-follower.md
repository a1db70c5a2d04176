# B1460. `vouch --accept-risk` forked a chain whose follower was frozen

**Fixed.** Found in [entry 461](461-trying-the-fixes.md), by a model that was trying the fix of [B1300](B1300-a-risk-beside-a-follower.md).

**How it showed.** The follower that had the later blocks did not answer in 10 s. The command took the word, said afterwards that the follower "was not compared", and the chain forked.

**Cause.** A silent upstream could not bar a word, since it may be a dead validator. But nothing tells that from the only holder of final blocks.

**Fix.** `--accept-risk`, of `vouch` and of `signer init`, refuses while an upstream is silent, and names it. The operator starts that one, or passes over it with `--without URL`.
A plain `vouch` and `signer begin` still only warn. They state a fact about a disk or a chain, and their upstreams are usually validators that were stopped for the same command.

**Test.** `b1300_` in the command line's `stalls` now freezes the follower, kills it, and names another.
