# B979. A feed stood for good if a spare node was behind a handover with trailing blocks

**Found by** an independent test of the fix of [B880](B880-a-branch-that-ends-below-the-start.md), by a model.

**How it showed.** One of two honest nodes was cut off, and five blocks trailed the next handover. Feeds and watches that resumed at the new epoch's first block gave nothing, and called the current node's headers false.

**Cause.** To compare the node that was behind, a client asked for a page of headers from one epoch into the next. A trailing block can have the round of a final block of the next epoch, and for such a page a node gives the trailing one.

**Fix.** No page crosses a handover. The SDK also stops following the hashes once the other node has caught up.

**Test.** B979 in `sdk/test/handovers.test.ts`, and `b979_…` in `client/tests/handovers.rs`. Seen to fail without the fix.
