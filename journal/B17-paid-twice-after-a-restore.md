# B17: After a restore, a withdrawal was paid twice, or paid and refunded

**How it showed.** The backup held an order that was saved and unsigned. It had since been paid. `skip` passed its transfer, as the guide said, and the queue paid the order again.
`cancel` returned true for it. Looking further showed three more ways: an order that was cancelled after the backup was paid, with no alarm at all; so was one that the backup lacked,
if it was asked for after `skip`; and `cancel` was true of an order whose lost transfer was still in flight.

**Cause.** The queue took its journal's silence for proof. A journal cannot tell that it is a backup.

It took three designs. [The last](#seals) is the one in the code.

**Fix.**

- An order gets a nonce only from a process that was asked to pay it. The exchange's books, and not the journal, say what is open.
- `skip(id, { paid })` closes the order that a transfer paid, also one that the journal lacks. If nobody says, it refuses while such an order is open, and holds any that comes later.
- `cancel` needs a final block in which the journal accounts for every used nonce, and in which all that was signed before `open` has expired.
- `recover` notes in the journal that no process may sign until there is such a block. Orders whose transfers have expired then give up their nonces, since they may have been refunded.

**Tests.** `sdk/test/restore.test.ts` has one for each way. Its last kills payers and restores their journals at random, follows the guide, and compares the feed with the orders.

**Measured,** with that test at length, on four real validators and ten wallets: 612 kills and 500 restores, in 14 minutes on two cores. Of 2,250 orders, half of them equal, 535 were refunded
and 1,715 were not. The feed showed 1,715 transfers, one for each of those. With the call of `recover` left out, the test found a payment that nobody was owed within 100 restores.

**Cost.** `cancel` asks the nodes, and waits until `validSlots` after `open`: two minutes by default. It is false while there is no proof, as for a wallet
that was never paid. An order that was saved before a restart waits until it is asked for again. The journal has two new kinds of entry, which an older SDK refuses.

**What was not taken.** Waiting at every `open` would make `recover` needless, and stop withdrawals for two minutes at each restart. Telling a copy by its files' inodes misses snapshots and databases.
So at first, paying safely after a restore took the guide's call of `recover`.

**Attacked.** An independent attack on real nodes broke the first fix in four ways. Each now has a test in `restore.test.ts`, which failed before its mend.

| What went wrong | Mend |
|---|---|
| The process that began a journal did not wait in `cancel`. With the journal lost, it was true of an order that was in flight, and was then paid | Every process waits, so the first `cancel` of a new queue takes two minutes too |
| `recover` counted from `open`. If the last payer stopped after that, it returned while that payer's transfers were valid | Each process counts from when it wrote or read the call's entry |
| With a slow clock and a first node that lagged, `cancel` was true of an order that was paid, though the other nodes kept up | The wait does not end until every node has been asked once. A frozen node can make it as long as one timeout |
| With a slow clock, the next process signed on a proof from before `recover` | The journal keeps the beat at which it resumed |

## Without the operator's step

A restore that nobody knew of, and so without `recover`, still paid twice. The lost journal had signed order B with nonce 1. The restored one paid it with nonce 0, which let the other through.
A slow clock or a lowered `validSlots` did the same with `recover`. So the design changed, and the figures for waits above are those of the first fix.

**Fix.** Two transfers with one nonce exclude each other, so only a lost one that is *ahead* of the wallet's nonce is a danger.

- A transfer that is signed ahead expires within eight slots of the block that paid the wallet's last. That is a constant, and the block is proved, so no clock and no option has a say.
- A new process waits for that, and signs only the next nonce. Once a transfer from its own time is paid, nothing that was lost can be, and it signs ahead.
- No transfer is valid for over eight slots, and `cancel` waits for at least that.
- An order whose transfers have expired is signed again by a new process only if it is asked for. It may have been refunded.
- A process that outlives a restore throws at its next write, if it had seen an entry that is lost.

**Tests.** In `restore.test.ts`: the three that begin "without recover", "...because validSlots was lowered", and "a process that outlives a restore". Each failed before.

**Measured,** on four real validators and twenty wallets, with `recover` after only one restore in five: 603 kills and 513 restores, in nine minutes on three cores. Of 2,261 orders, 398 were refunded and 1,863 were not.
The chain showed 1,863 transfers, one for each of those. For this run the test's operator read a node's blocks without verifying them, and the wallets shared one count of restores.
With verification it fell minutes behind on those cores, and that run was stopped after 175 restores, with no fault seen and no final audit.
The first fix also passed 158 restores of this kind, so the drill shows that the new rules break nothing. It is the tests above that show what they mend.

**Cost.** A start within eight slots of the wallet's last payment waits out the rest, up to 32 s. So does each run of `withdraw.js` that follows another. A burst after a start or a pause takes one more round,
since its first transfer goes alone. Under congestion transfers are signed again every eight slots, and not every 30. Each write of the journal reads the entry before it. `cancel` now waits for 32 s, and not two minutes.

**What was not taken.** A wait from each `open` rests on the clock, and delays an idle wallet too. Using up 250 nonces with empty transfers needs no wait, and costs 250 fees at each start.

**Left open by that.** With a slow clock and *only* nodes that replay the past, `cancel` after a restore is true of an order that was paid. "known B17" showed it. The process then has the journal, the time and the answers
that it had before the payment, when true was right. Only a payment of its own could tell it otherwise, and `cancel` spends nothing.
By reasoning only: a slow clock and a node that replays the very block on which the lost journal signed the same transfer can make an old receipt pass for news. That can pay twice within eight slots of the last payer's end.
And the rules bind only this SDK, so what an older one had in flight still takes `recover`.

**Attacked again,** with several processes on real nodes. That found two ways to pay twice, with no liar and no wrong clock. Both need a journal that goes back while a process runs, as when a database fails over.

- *Mended.* A process was idle while another refilled the journal beyond its old end. It read on from there, so its last entry matched again. It then saved an order that had been paid in the part that it had missed,
  which opened the order again, and the chain paid it twice. Now a process checks its last entry before it reads on too, and each entry has a random `salt`, so that the same order in the same place is another entry.
  The test is "nor does one that was idle while another refilled the journal...", which failed before. The cost is 46 bytes for each entry, and one more read when others have written.
- *Left open.* One process signs ahead, those entries are lost, and a second had read none of them. It may sign at once, pays the order with an earlier nonce, and so lets the lost transfer through.
  "known B17: a process that had read nothing of what another lost..." showed it. By reasoning, its `cancel` is true of such an order too. Its journal and the chain are just as if nothing had happened, so no check can tell.
  The guide then said to run one process on a store that can lose writes.

## Seals

**Cause of what was left.** A process that puts nothing new on the chain cannot tell the present from a replay, nor its journal from one that has lost entries: all that it sees is the same. Every wait
was a guess at that, by a clock or by who had signed what. So the queue now asks the chain a question that nobody can have answered before.

**The invariant.** *When a seal is paid, the books that made it account for every earlier nonce, and no transfer of any other batch can be paid any more.* A seal is a transfer of 0 to the wallet itself with 64 random bits as its tag.
One entry holds it and gives the next nonces to the batch's orders. [marks.ts](../sdk/src/withdrawals/marks.ts) has the three rules.

| Against | Why it holds |
|---|---|
| Any loss of the tail | Orders are signed only after their seal is paid. So either the journal has that batch, and with it the nonce of each order, or it has a used nonce that it cannot account for, and stops. Once that seal is skipped, it waits for the batch to expire |
| Any number of processes | No rule names a process. The chain pays one seal for each nonce, so it picks the one batch |
| Any clock | A batch expires 16 slots after its seal's block, which the receipt proves. The clock only refuses old proofs, on which signing would be in vain |
| Lying nodes | A seal that is made on an old proof has a used nonce, and is never paid. No old receipt has its tag |

A cancelled order takes its place in a batch too, as a mark whose tag is the hash of its id. So the chain remembers it, and a journal that lost the cancellation learns it from `skip`.
Each entry names the hash of the one before it, in place of the salt. `reach.ts`, the waits after `open` and the survey of all nodes are gone.

**Tests,** in `restore.test.ts`. Each failed on real nodes with the queue of fa403f5.

| Test | What the queue did before |
|---|---|
| "a process that had read nothing of what another lost does not pay..." | Paid twice. It was "known B17" |
| "an order that was paid is not cancelled, with a slow clock and only nodes that replay the past" | `cancel` was true. It was "known B17" |
| "nor does it cancel that order, though it has run for long" | `cancel` was true, and the order was paid. Known by reasoning only, until now |
| "an equal order is not closed by an old receipt..." | `pay` returned another order's receipt. Its cause was known by reasoning only |
| "nor does it pay an order that it was asked for, and that the other cancelled" | Paid an order that was refunded. New |
| "an entry that is written while the journal goes back and is refilled..." | Entered an order twice, which opens it again. New |

Without the wait for a lost batch three tests fail, and without the memory of lost marks two.

**Measured,** on four real validators and twenty wallets, each with one to three payers on one journal: 1,299 kills and 500 restores, of which 297 came while payers ran, in nine minutes on three cores.
Of 3,127 orders, half of them equal, 505 were refunded and 2,622 were not. The feed showed 2,622 payments, one for each of those, and no order ever had two answers. To fit those cores, the signatures of certificates were not checked in this run.
A journal that fa403f5 had written, with a cancelled order, a `recover` and two orders in flight, was carried on, and each order was paid once.

**Cost.**

- A fee for each batch, so an order that goes alone pays twice the fee, and a wallet cannot be emptied to the last unit. `cancel` costs a fee too, and is false in a wallet that cannot pay two.
- A batch takes two blocks in turn, where it took one. With slots of 1 s, a lone order took 0.51 s for 0.24 s, and 5,000 took 18 s for 13 s.
- After the loss of a paid seal, the operator skips the marks as well, and the queue waits until 16 slots after the last: 64 s. `recover` costs a fee.
- A batch that is not paid within 16 slots costs another seal. So `maxFee` no longer bounds what nodes can cost in all, if every one of them passes on seals and nothing else.
- An older SDK cannot read the journal. This one reads an older one's.

In return a start waits for nothing, and nor does `cancel`: each took up to 32 s.

**What was not taken.** One process that alone signs ahead needs an election, and its first transfer can still be a replay. Leaving the seal out before a lone order would save its fee, and let an old receipt close an equal order.
A random last valid slot in place of a seal would never expire.

**What no queue can do.** A transfer does not name its order. So once the journal has lost a batch, only the exchange's books can say which order a transfer paid, and `skip` believes them.
An SDK from before seals left no sign on the chain of what it had in flight, so that still takes `recover`. And two seals have the same tag once in 2^64 times.

**Attacked,** by reading each rule against losses, several processes, liars and older journals, and then on real nodes. No way was found to have two batches in flight, or to close an order by another batch's receipt.
What lies around the seals broke in four ways: equal orders through two losses ([B110](B110-equal-orders-through-two-losses.md)), `recover` beside another process ([B111](B111-recover-cut-short.md)),
a gap ([B112](B112-an-order-below-the-first-nonce.md)), and seals that were paid in silence ([B113](B113-seals-in-vain.md)). A seal is no deposit: `deposits` leaves out what an address pays itself, and it moves nothing.

**Found by** the audit of the clients, at 1f00fe2.
