# B810. A node pruned an era on its keepers' unchecked word

**In part.** Found by the simulations in [entry 250](250-the-blocks-that-no-store-held.md).

**How it showed.** With half or more lying, final bodies were in no honest store. By calculation, 399 liars of 1,200 are most of the keepers of one era in 19.
Honest keepers said the same of a file that had rotted unnoticed ([B251](B251-a-deleted-file-counts-as-held.md)).

**Cause.** A node believed most of the keepers, and nothing audited them. A follower pruned by age alone.

**Fix.** [Pruning on proof](350-pruning-on-proof.md). Among up to 63 validators one of the provers is always honest. Among more, 21 must prove.

**Left.** Among more than 63, the 21 keepers of an era are under a third, and can destroy it if they all collude. Random liars are all of them for one era in 16 billion, but the lots are public, so an attacker can choose whom to corrupt.
No rule of pruning can end that while P266 holds. That promises that all but 21 prune an era whose keepers behave, and nothing tells those from 21 who behave until the others have pruned. It would take a third of history on every disk, or an erasure code over all validators.

**Tests.** The three `b810_` tests in `crates/replica/tests/cluster/pruning.rs`, of which the first is the old `known_b810` turned round. The new `known_b810` there shows what is left.
