# B148. By the guide's steps, a backup from before a failover gave two equal orders one receipt

**How it showed.** Order A was paid, the payer died before the books heard, and a backup was made. The journal's store failed over to a replica without that batch, and the transfer was named as paid for B, an equal order.
Later the store was lost, and that backup was restored. `pay(A)` returned B's receipt, so a customer was recorded as paid and was not.

**Cause.** The backup belongs to the history that was lost. Step 1 of the guide deletes such backups, but its paragraph on failovers began at step 3.

**Fix.** That paragraph of [the guide](../docs/use/exchanges.md#a-journal-that-is-lost-or-from-a-backup) now deletes them too. The guide also has the books refuse one transfer for two orders, and says how to go on if they do.
That left the SDK unchanged.

**Test.** None in the suites, since only the steps changed. The tester's script pays both orders when the backup is one that the new steps keep.

**Cost.** A failover takes a new backup.

**Attacked.** An independent tester followed the new steps, and both orders were paid. With the wrong backup the unique index caught it, 5 times of 5.

**Found by** an independent attack on the fixes of the bridge and the queue.

## The SDK's part

A reading of this entry, by a model, held that new steps are no fix. The harm is that B is reported paid while A, which the backup calls paid, is still owed.

**Fix.** A seal's tag now has 32 random bits, and 28 that are shared among the hashes of its first 14 orders' ids. `reconcile` gives a lost transfer to the order that they name.
Where they do not settle it, with 14 bits or more, the journal notes the other equal orders as rivals. `pay` then pays all of them before it reports any, and `cancel` is false for them. So whichever backup comes back, each order that is called paid has a payment.

**Not taken.** A hash of the whole batch cannot be checked without trying every subset of the open orders. A mark for each order would double the fees. A transfer has no spare field for an id.

**Cost.** Two seals of batches that begin alike have the same tag once in 2^32 times, where it was 2^64.

## The receipt

**Fixed.** After a guess, that backup could still give two paid orders one receipt.

The guess cannot be avoided. Take 2,000 equal open orders, of which a lost batch paid 1,000. Which paid which is over 10,000 bits, and a batch's one marker has 64. So the fix is at the second restore, and has three steps:

1. A queue that has just been opened holds back the journal's receipts until a node proves that the wallet has made no transfer which the journal lacks.
2. A guess begins a recovery, and receipts wait for its seal. So every backup of the lost history lacks a transfer, even if the guess only swapped two paid orders.
3. Such a backup therefore blocks on `nonce`. `reconcile` first asks the books about the transfer of each order that is held back. If it closed another order, `reconcile` throws and enters nothing, and the guide says to take an older backup.

An independent test found that a backup from the middle of a batch got past that, and left an order unpaid: its order was not paid yet, but had the nonce. `reconcile` now asks the books about those transfers too.

**Cost.** After a start, a paid order's `pay` waits for a recent block. So it waits through a stall, and throws `Blocked` while a stray transfer blocks the queue. A guess costs one seal, and a pause of eight slots before the next batch.

**What is believed.** `skip` and `closedBy` are the caller's word. A caller that restores by `skip` alone must first learn which orders the backup has paid, so its first `skip` frees the receipts.

**Tests.** Five named B148 in `sdk/test/orders.test.ts`, seen to fail without their fixes. Two of them also fail without the second step alone.
