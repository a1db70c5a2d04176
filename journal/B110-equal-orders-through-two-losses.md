# B110. After two losses of the journal, one of two equal orders was refunded, and both were paid

**How it showed.** On real nodes, by the guide. The queue paid order A and cancelled its equal B. The journal was lost before the exchange had heard of either.
The operator named B for the payment, as the guide allows, so B's mark counted for nothing, and the queue paid A. That journal was lost too, again unheard.
This time the operator named A, and the mark closed B as cancelled. The second payment was then nobody's, and `skip` refused B for it.

**Cause.** A lost mark was taken for proof that its order was unpaid. But which of equal orders a lost payment counts for is the caller's word, and may differ from one loss to the next.

**Fix.** It is proof only if no equal payment was lost before it. Otherwise the order stays open, `skip` may name it, and a batch can only cancel it. That batch's seal shows that every payment is accounted for.

**Tests.** Those named B110, in `sdk/test/restore.test.ts`. The first failed before. The second shows that such an order is still never put in a batch to be paid.

**Cost.** In that case `Cancelled` comes after the wait for the lost batch, and costs two fees. `skip` then believes a caller who names an order that it has refunded.

**Not taken.** The guide could ask for each name to be saved before `skip`. That is one more thing to lose, and the journal overrules some names.

**Attacked.** An independent tester ran 233 wallets on a real node through 1,236 losses of the journal, with equal orders, cancellations, answers that the exchange missed, and names drawn at random.
Each payment closed one order, and no order was both refunded and paid. Of those, 81 were aimed at this bug, in a way in which the SDK from before the fix failed 27 of 122.

**Found by** an independent attack on the seals of withdrawals.
