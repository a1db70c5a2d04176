# B786. The Rust feed credited a private branch while another listed node showed the other

**Found by** an independent test of the clients on a forked chain, by a model.

**How it showed.** Two honest nodes were on different branches. A deposit of 900,000,000 was credited from the first, and no validator was told.

**Cause.** Other nodes were asked only for evidence, and one that never saw the private branch has none.

**Fix.** Feeds and watches compare blocks with them too. See [entry 320](320-asking-the-other-nodes.md).

**Left.** A watch compares a slower branch only where that ends at one of its own statements.

**Test.** `b786_…` in `node/tests/api/branches.rs`.
