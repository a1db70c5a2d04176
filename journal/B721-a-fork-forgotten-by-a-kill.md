# B721. A program that was killed just after it saw a fork credited again

**Found by** a reading of the journal and the code, by a model.

**How it showed.** The feed yielded the cursor that records a fork only after it had told every node, which could take 10 s. Nothing else remembered it, and `watch` never looked.

**Cause.** The cursor was the only record ([B510](B510-a-fork-that-the-cursor-forgot.md)). Also, a node could withdraw a verified proof by naming an epoch that it did not show.

**Fix.** A client remembers each fork. With a chain from `loadChain` it also syncs a note in `tessel/checked/ID.forks` in the user's cache, before anything is yielded. Every feed and `watch` starts from those notes, and drops one whose signers prove retired. The cursor is yielded while the nodes are told.

**What is left.** A kill before the note is synced still forgets the fork, and no program can rule that out. A browser, a chain from `new Chain` as the bridge makes it, and a container with no lasting cache have only the cursor. `watch` asks for evidence but compares no branches.

**Test.** Four named B721 in `sdk/test/lookout.test.ts`. Seen to fail without the fix. `known_b721` shows the rest.
