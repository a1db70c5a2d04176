# B36: A long stretch without finality blocked the withdrawal queue, and slowed and at last ended feeds

**How it showed.** After 32 s without finality, 250 withdrawals were paid and never reported, and `onBlocked` said `nonce` for good. Feeds slow down by the square of such a stretch, and end after about 7.6 hours of it.

**Cause.** Each receipt repeats all the headers that made its block final. The queue asked for all its receipts in one batch, whose answer was over the 32 MB that a client takes, at every node and every time.

**Fix, for the queue.** `sendAll` cuts its batches to an eighth after one fails, and otherwise sizes them by the length of the last receipts. The queue reports `nonce` only when the same nonce has held it up for three rounds.

**Tests.** "orders are reported paid though all their receipts do not fit in one answer", in `sdk/test/withdrawals.test.ts`. `sdk/test/bare.drill.ts` is the case that first showed it, on real validators, and is run by hand.
There the queue passed 321 descendants, with one answer that was too long and no alarm.

**Cost.** A node that fails a batch costs up to four more requests.

**The rest of it.** A single proof grew with the stretch too. These figures are from 1f00fe2, among 1,200 validators at a block a second.

- **Proofs.** A proof holds every header up to the next finalize certificate, at 1,225 bytes each. After 28,800 such blocks it was 35 MB, and neither client could get a receipt or take its feed past that block.
  Every node gives the same answer for ever, so no later deposit is credited. Receipts still passed at 27,000.
- **Feeds.** `FeedBlock::verify` checks every descendant's certificate again for each block. After half an hour without finality the Rust feed took 2.4 s for each of the first blocks.
  The SDK's remembers the certificates, and still parses and hashes them all: 77 s for the first block, and 0.36 s for each after it.

**Fix, for those.** A node leaves a long run out of a proof, and gives it in pages ([api.md](../docs/use/api.md#completing-a-proof)). A client fetches them backwards from the certificate, so it keeps
only final headers, and one run for each node. Proofs share that run, and a feed remembers what it has checked of it. The formats are as they were, and so is what a client returns.
A node searches for a stretch's certificate once. The queue's journal and the relayer's file hold proofs without their runs, and the relayer goes on from the headers that the contract has.
With no honest answer growing any more, the Rust client takes 16 MB and a sixth as many values ([B34](B34-evidence-that-takes-memory.md)).

**Tests.** `b36_no_answer_grows_...` in `node/tests/api/long_proofs.rs`, and `sdk/test/stretch.test.ts`. They count bytes, pages and checks. `STRETCH=28800` makes either eight hours long.

With real signatures of 1,200 validators and 28,800 descendants, block 1's answer had 2,253 bytes, both clients got the receipt, and a new archive passed it all in 64 s (one run each, unoptimized, on a busy machine).
The SDK's feed passed that many only with its signature checks stubbed out. At the rate above, real ones take it 20 minutes.

**Cost.** A saved receipt still holds the whole run. Only headers that commit to all their ancestors could shorten it, which would change every verifier and the contract.
A program that reads the API by itself must complete a proof of over 2,048 descendants. A client stops at 131,072 unless it is told otherwise, since a liar can name a far certificate.
A feed checks every certificate of the stretch before its first block, as S6 asks. `pay` needs a node to return a receipt with over 16 descendants.
A node still reads a stretch's headers in one step, once as it reports the first block and once for the API.

**Attacked.** An independent attack read the queue's part. A node that fails each batch keeps the others' batches small only while it has a turn, and receipts that came before a step's end are saved. It found nothing, and did not run the drill again.

A second attack looked for a false proof that passes on what a client remembers, or a fork that the shortcut for proofs with the same end would miss, and found neither.
No test had offered a false proof to a client with a run in memory. `b36_what_was_checked_of_one_proof_lets_no_false_one_pass` and "a run that is held proves no header but its own" now do, and the SDK has the test
of a block that leaves the cursor's branch. The Rust tests fail if the node sends whole proofs, or the client checks or fetches a run again, ignores its limit, or takes either shortcut always. The relayer's and the watcher's fail on the code before the fix.

By reading only: behind a proxy that drops `Prefer`, the Rust client refuses a full batch whose receipts have about nine descendants or more, and a smaller batch passes. And a node has one run, so calls about two stretches at once
push out each other's. That costs only time while a run can be fetched in one turn.

**Attacked again.** Reading found [B89](B89-a-stretch-read-backwards.md).

**Attacked** once more, with four real validators, one withholding its finalize votes, through four stretches of up to 350 blocks. One follower pruned and was killed, and one began at a checkpoint.
277 settlements by the SDK and `tessel send`, with rivals and expiries, and every node's answers agreed with the feed, and each saved receipt verified. With stand-in nodes, one run for each node did stop the SDK's feed for good
([B92](B92-two-stretches-in-one-page.md)), a proof's descendants were forgotten ([B91](B91-a-feed-leaves-a-checked-proof.md)), and pages outlasted a deadline ([B96](B96-a-deadline-before-the-first-word.md)).

**Found by** the audit of the clients and the audit of earlier suspicions, at 1f00fe2.
