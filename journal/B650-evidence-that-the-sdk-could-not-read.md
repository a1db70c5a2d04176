# B650. On an old chain the SDK could not read a fork's proof, and credited the forked branch

**Found by** an independent test of the SDK and the bridge, by a model.

**How it showed.** After about 3,000 handovers a node's evidence had 4.4 MB. The feed credited beside a halted node, no node took the feed's own proof, and one lone offence stopped a bridge's watchers with no alarm.

**Cause.** Evidence carried every handover, the SDK read at most 4 MiB of it, and the feed took any error for "no fork".

**Fix.** Nodes leave the handovers out when asked. The SDK hands evidence in without them, and adds only those that a node which is behind lacks. It reads 32 MiB, as of other answers. Only `not_found` means that there is none. A feed takes no block from a node whose evidence it cannot read, and reports any other node that stays unreadable for 10 s. A watcher reads evidence at each look, so such a node raises its alarm.

**What is left.** A feed goes on with its other nodes, since otherwise any liar could stop it ([entry 305](305-how-long-a-feed-waits-for-a-node.md)). A liar's evidence can now take 2 s to refuse, where it took 0.16 s.

**Test.** Those named B650 in `sdk/test/lookout.test.ts` and `bridge/test/watch.test.ts`. Seen to fail without the fix.
