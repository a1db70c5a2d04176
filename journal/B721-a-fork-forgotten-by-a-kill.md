# B721. A program that was killed just after it saw a fork credited again

**Found by** a reading of the journal and the code, by a model.

**How it showed.** The feed yielded the cursor that records a fork only after it had told every node, which could take 10 s. Nothing else remembered it, and `watch` never looked.

**Cause.** The cursor was the only record ([B510](B510-a-fork-that-the-cursor-forgot.md)). Also, a node could withdraw a verified proof by naming an epoch that it did not show.

**Fix.** A client remembers each fork. With a chain from `loadChain` it also syncs a note in `tessel/checked/ID.forks` in the user's cache, before anything is yielded. Every feed and `watch` starts from those notes, and drops one whose signers prove retired. The cursor is yielded while the nodes are told.

Under Node.js every chain now has notes, so the bridge's relayer and watchers do. A note is written before the client asks whether the fork is spent.

A browser's page keeps the notes in its `localStorage`.

**What is left.** A browser's worker, a page whose storage is off or was cleared, and a container with no lasting cache have only the cursor. A worker could write to IndexedDB, which was not tried, since notes are read and written without waiting. Nothing can be done for a program that can write nowhere: its next run has the same inputs as one that saw no fork. A kill before the note is synced is the same as a kill before the answer came, since nothing was done or shown in between.

**Test.** Those named B721 in `sdk/test` and `bridge/test/watch.test.ts`. `known_b721` shows the rest.
