# B511: `reconcile` looked up and saved each lost transfer by itself

**How it showed.** In [run 15](109-the-promises-run-by-run.md#run-15-traced), `pruned_queue` left two orders open for 60 s after a restored journal, on full cores. With that seed it held on three cores with no added load.
Beside 24 busy loops it failed in the same way, with 17 orders open. `reconcile` was still at work, and all were paid 16 s later. So the queue was slow, and not stuck. We did not read run 15's own record.

**Two costs.** `reconcile` verifies every block since its cursor, and the story gives it the first. Then, for each lost transfer, it asked a node for the receipt, checked that, and synced an entry of its own.
Each entry lists the folder, so the second cost grows with the square of their number. And a node finds by id only the blocks that it keeps, so one that had pruned the block ended the call, though its feed had just brought that block.

**Fix.** Receipts are made from the feed's block, and up to 1,000 payments share an entry. A mark keeps an entry to itself, since it changes how later transfers are judged.

| One run each, on a busy machine | Before | After |
|---|---|---|
| 2,000 lost payments, from a cursor just before them | 27.3 s | 1.2 s |
| The story's last two restores | 7.8 and 8.0 s | 6.9 and 11.1 s |
| Its first restore, beside the busy loops | 38 s | 39 s, and we ended that play early |

**A wrong guess.** We took the second cost for the story's. Its payments are few, and its time goes to the first: a starved payer spent 33 s before it entered any transfer.

**The second fix.** `reconcile` now asks which transfer has used the next lost nonce, as the command line does, and reads the feed from that block. After 100 blocks with no lost transfer it asks again. The cursor's age then costs nothing.
We first read each such block by itself. For a busy wallet that is two round trips a block, where the feed brings a hundred at once. An independent tester's 80 payments took 35 s that way at a node 100 ms away, and now take 2.2 s.

**Left.** A node finds a nonce only in the blocks that it keeps. If every node has pruned a lost transfer, the feed is read from the cursor as before. List an archive, or give a cursor from just before the backup.

**Test.** Four named `B511` in the SDK's `restore` and `orders`, of which three were seen to fail without their fixes. `known_b511` shows the rest.
