# B976. A node that failed slowly delayed every proof, and one that had been silent was not waited for again

**Found by** a model that ran each client beside each kind of bad node, and read the code.

**How it showed.** A spare node's gateway gave 502 after 0.9 s. Each proof then waited almost 4 s for its handovers, so `tessel balance` took 9 s. That wait came within a moment of making the good node look silent too, as in [B887](B887-a-hung-node-and-a-stale-answer.md).

By reading, a program that calls rarely did not wait for a node that had hung at its last call, though that was hours ago. A liar could then show it a [second past](B390-a-second-past.md), while that node was honest and prompt.

**Cause.** A node that failed was asked again after a second, however long it had taken. A node's silence was forgotten only once it had answered.

**Fix.** A node that fails rests eight times as long as it was waited for. A silent node that has not been asked for a minute is waited for again.

**Cost.** Beside a hung node, a program that calls less than once a minute waits 4 s each time.

**Test.** `b976_…` in `client/src/panel.rs`, and B976 in `sdk/test/handovers.test.ts`. Seen to fail without the fix.
