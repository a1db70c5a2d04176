# B639. One flipped bit in a snapshot stopped a chain of one validator

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** The store had every body. The node went back to height 65,536, and stayed there.

**Cause.** Going back executed only so many blocks, since a peer's snapshot is quicker. The bodies above the applied tip were then hidden from the node and its peers.

**Fix.** A chain of one validator has no such limit. Any start that finds sound bodies above the applied tip goes forward over them, which mends stores that were stuck. We kept the limit for the first start on other chains, since a year's archive would take many hours to execute.

**Left.** If every validator of a larger chain loses its snapshots at once, each needs a second start.

**Tests.** `b639_every_body_is_executed_again_if_there_is_no_peer_or_none_has_helped`, seen to fail without the fix.
