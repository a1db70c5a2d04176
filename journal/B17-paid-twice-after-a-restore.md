# B17: After a restore, a withdrawal was paid twice, or paid and refunded

**How it showed.** The backup held an order that was saved and unsigned. It had since been paid. `skip` passed its transfer, as the guide said, and the queue paid the order again.
`cancel` returned true for it. Looking further showed three more ways: an order that was cancelled after the backup was paid, with no alarm at all; so was one that the backup lacked,
if it was asked for after `skip`; and `cancel` was true of an order whose lost transfer was still in flight.

**Cause.** The queue took its journal's silence for proof. A journal cannot tell that it is a backup.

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

**Fix.** [reach.ts](../sdk/src/withdrawals/reach.ts) has it. Two transfers with one nonce exclude each other, so only a lost one that is *ahead* of the wallet's nonce is a danger.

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

**Still open.** With a slow clock and *only* nodes that replay the past, `cancel` after a restore is true of an order that was paid. "known B17" shows it. The process then has the journal, the time and the answers
that it had before the payment, when true was right. Only a payment of its own could tell it otherwise, and `cancel` spends nothing.
By reasoning only: a slow clock and a node that replays the very block on which the lost journal signed the same transfer can make an old receipt pass for news. That can pay twice within eight slots of the last payer's end.
And the rules bind only this SDK, so what an older one had in flight still takes `recover`.

**Attacked again,** with several processes on real nodes. That found two ways to pay twice, with no liar and no wrong clock. Both need a journal that goes back while a process runs, as when a database fails over.

- *Mended.* A process was idle while another refilled the journal beyond its old end. It read on from there, so its last entry matched again. It then saved an order that had been paid in the part that it had missed,
  which opened the order again, and the chain paid it twice. Now a process checks its last entry before it reads on too, and each entry has a random `salt`, so that the same order in the same place is another entry.
  The test is "nor does one that was idle while another refilled the journal...", which failed before. The cost is 46 bytes for each entry, and one more read when others have written.
- *Open.* One process signs ahead, those entries are lost, and a second had read none of them. It may sign at once, pays the order with an earlier nonce, and so lets the lost transfer through.
  "known B17: a process that had read nothing of what another lost..." shows it. By reasoning, its `cancel` is true of such an order too. Its journal and the chain are just as if nothing had happened, so no check can tell.
  No mend was built. One that is left to try: only the process that signed the wallet's last payment signs ahead, it also signs what the others are asked for, and `cancel` counts its wait from an entry of its own.
  The guide now says to run one process on a store that can lose writes.
