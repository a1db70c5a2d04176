# B1111. A client believed a second past for an epoch after its honest node had caught up

**Found by** a model that looked for ways to fool a client which has an honest node.

**How it showed.** A client first asked its honest node while that was many epochs behind, as after a restore. The node then caught up. The client went on taking a liar's [forged blocks and receipts](B390-a-second-past.md) for up to an epoch, which is a day.

**Cause.** A node's answer that it has no other handovers stood for an epoch from the time of the question. But a node that is behind knows nothing of the handovers since its last block.

**Fix.** The answer stands for an epoch from the node's last final block, by its status. If that time has passed, or it gives no status, the node is asked again as one that has failed is: after a second, or eight times as long as it took. A liar gains nothing by a false status, since that only spares the liar questions.

**Cost.** One more request after each such answer, for which no proof waits. A node that is over an epoch behind gets a few requests a second from a busy client, and holds it up for a ninth of its time at most.

**What is left of the kind.** A node that has just failed or been behind is not asked during that rest, which is 32 s at most. One that has just been silent is asked, but not waited for. [B720](B720-a-slow-nodes-proof.md) proves that a client must go on without such a node. Asking it before each proof would let one bad node delay every proof by 4 s.

**Test.** `b1111_…` in `client/tests/handovers.rs`, and B1111 in `sdk/test/handovers.test.ts`. Seen to fail without the fix.
