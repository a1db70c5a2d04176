# B891. Statements of old epochs were slow with several nodes

**Found by** an independent test of the clients, by a model.

**How it showed.** One of 380 blocks took `tessel history` 37 s from two healthy nodes at 100 ms, and 1 s from one. The SDK took 79 s once, and had not finished after 80 s once.

**Cause.** Each old block was [confirmed with every node](340-clients-and-a-second-past.md) in turn. Those small answers beat the page of headers that would have confirmed 256, which was then dropped. Nothing was kept when the SDK's turn ran out.

**Fix.** A page's blocks are confirmed together, 16 at a time, and the hashes race against all of them. The SDK keeps each block that all nodes have vouched for. A Rust feed or watch gets its blocks one by one, so it asks each node for the next 256 headers at once. The same statement takes 1.3 s, and 1.6 s in the SDK.

**Test.** `b887_b891_…` in the command line's `questions`, and B891 in `sdk/test/handovers.test.ts`. Seen to fail without the fix.
