# B2049. A chain whose founders began behind signers stayed on the old rules

**Found by** an independent test of signers and standbys, by a model.

**How it showed.** Two of four founders ran `init` at their signers and `init --signer` at their nodes. The newest rules had two approvals, and needed three.

**Cause.** `init` wrote the approval in the signer's home, and only a node reads one.

**Fix.** Before the chain's start, `init --signer` writes it for a founder's node. After that, `signer begin` has the nodes write it. A node that is set up late for a signer that was set up early still needs `tessel upgrade approve`: nothing tells it from a new standby on an old chain.

**What it costs.** Nothing.

**Test.** `b2049_…`, in the command line's `signers`. The other tests there begin late, and wait for the new rules.
