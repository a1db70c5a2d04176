# B1076. bf61214a took a newer store back, and pruned its last copies

**Fixed.** Found by an independent test of the operator's tools, by a model.

**Seen.** A follower imported an era that nobody else had. bf61214a was then started on its home, as by a rollback, though the changelog said that it could not be. It pruned the era within seconds, and a paid transfer had no receipt anywhere.

**Cause.** The manifest's version had not changed, so nothing refused the store. That release knows nothing of `store/imported`, `store/outgoing`, or a leaver's duty to keep its blocks.

**Fix.** The manifest is now written as version 5, with the same layout, at the first fold after the upgrade. Version 4 is still read. Every earlier release then refuses the store, and says to use a newer one.

A warning in the changelog [was rejected](391-going-back-to-bf61214a.md).

**Cost.** To undo an upgrade, a node needs a copy of its store from before it, or an empty one.

**Test.** `b1076_` in `crates/store/src/manifest.rs`, and the tester's script on real nodes.
