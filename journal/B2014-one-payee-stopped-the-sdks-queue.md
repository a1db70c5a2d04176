# B2014. One payee that required tags stopped the SDK's whole queue

**Found by** an independent test of the clients, by a model.

**How it showed.** A withdrawal with no tag got a nonce, and nodes refused it. No later one was paid, `cancel` never returned true, and `onBlocked` named no order. An order that needed a spending key's reserve did the same.

**Cause.** A batch knew nothing of settings, and only the signer's refusals set an order aside.

**Fix.** The proof that the queue fetches for each payee's fee also shows whether it requires tags. Such an order gets no nonce, and is named as `refused`. A spending key's reserve is left out of the balance. If nodes still refuse a transfer for a lasting reason, and none holds it, its order is named, rests and then goes last, as one that the signer refuses does.

`bridge refunds` leaves out and names a refund to an account that requires tags. After a fork it also counts a refund that was paid with a tag.

**What it costs.** A payee that begins to require tags between the look-up and the payment still holds up the rest of that one batch, for 16 slots. Its nonce cannot be given to another transfer sooner, since a restored journal could then not tell what it paid.

**Test.** `B2014` in the SDK's `refusals`, on a running chain, and in the bridge's `delays`. Each fails without the fix.
