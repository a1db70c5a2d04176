# B2045. An active node whose disk hung kept the seat

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** The active node's syncs stopped returning. It could not vote, and its standby never took over.

**Cause.** A node reported only its round, which rises with the certificates in its memory. In a stall no round rises at all.

**Fix.** A node says that it is unable once a write, or a step of its core, has lasted 2 s. It also gives way if for 2 s it keeps no new block, while the standby's is four rounds higher. A node that is unable is not counted as a standby, and gets the seat only if no other asks. The standby took over after 2.2 and 2.3 s.

**What it costs.** One write of over 2 s, as of a large state, moves the seat to a standby that has none under way.

**Test.** `b2045_…`, in the signer's `remote` and the command line's `failover`. They fail without the fix, but for one that guards against needless changes.
