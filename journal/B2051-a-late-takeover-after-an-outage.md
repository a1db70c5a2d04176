# B2051. After an outage of both nodes, a takeover waited up to a minute

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** Both nodes of a needed seat were cut off for 75 s, and then the standby's link came back. Blocks came after 52 and 57 s.

**Cause.** The turns of two unheard nodes doubled up to 64 s, in case their links were only slow.

**Fix.** The node itself now allows for slow links ([B2141](B2141-needless-changes-of-node-on-slow-links.md)). So an unheard node's turn is at most 8 s, or two slots if that is more.

**Test.** `b2051_…`, in the signer's `remote`. It fails without the fix.
