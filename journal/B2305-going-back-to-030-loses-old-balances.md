# B2305. Going back to 0.3.0 loses old balances from before a gap

**Found by** a model, in [entry 462](462-a-second-reading-of-the-speed-work.md).

**How it showed.** After going back to 0.3.0, a node cannot rebuild old balances from before a gap in its bodies, and never deletes the later release's files. It is known by reading only, and no pruned store was tried.

**Cause.** 0.3.0 rebuilds its files of old balances from the bodies, and does not know the newer ones.

**Open.** No mend is named.
