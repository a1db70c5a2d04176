# B148. By the guide's steps, a backup from before a failover gave two equal orders one receipt

**How it showed.** Order A was paid, the payer died before the books heard, and a backup was made. The journal's store failed over to a replica without that batch, and the transfer was named as paid for B, an equal order.
Later the store was lost, and that backup was restored. `pay(A)` returned B's receipt, so a customer was recorded as paid and was not.

**Cause.** The backup belongs to the history that was lost. Step 1 of the guide deletes such backups, but its paragraph on failovers began at step 3.

**Fix.** That paragraph of [the guide](../docs/use/exchanges.md#a-journal-that-is-lost-or-from-a-backup) now deletes them too. The guide also has the books refuse one transfer for two orders, and says how to go on if they do.
The SDK is unchanged, and cannot tell: that backup agrees with the chain in everything, and only the books know that the transfer is B's.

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

**What is left. Open:** after a guess, that backup can still give two orders the same receipt, though both are paid. `skip` and `closedBy` are still believed.

**Why it is not mended.** It could be mended at either restore.

At the first, `reconcile` would have to give each lost transfer to the order that it was signed for. Take 2,000 equal open orders, of which a lost batch paid 1,000. Which paid which is over 10,000 bits. The queue promises one marker for a batch, which has 64, and a transfer's life of up to 8 slots could carry 3 more each.
So two different batches leave the same chain, and any choice is wrong for one of them. Refusing to choose would break the guide's steps, which pay equal orders too.

At the second, `pay(A)` would have to hold back the receipt that the backup has. But at that call, the backup of a lost history is the same as a good backup of a history that went on: both have A as paid, and both are behind the chain.
Only the books can tell them apart, and the queue hears from them later, in `reconcile`. So after every start it would have to hold back each paid order's receipt until a node had proved the wallet.
A stall, a wrong clock or one stray transfer would then leave paid orders unanswered, and no journal could be read offline. A restore by `skip` would fail too, since its caller must first learn which orders the backup has paid.
That second way is possible at this price, and was not taken. The fault needs a backup that the guide says to delete, it loses no payment, and the guide's unique index catches it.

**Tests.** Two named B148 in `sdk/test/orders.test.ts`, seen to fail without the fix. `known_b148` shows the rest.
