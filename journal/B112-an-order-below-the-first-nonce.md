# B112. An order that was paid below a `firstNonce` that was too high was paid again after a loss

**How it showed.** On real nodes, by the guide. A new wallet's queue was given 3 as `firstNonce`, and `recover` mended the gap. An order was paid with nonce 2, and the journal was lost.
A new one with the same `firstNonce` found nothing amiss, and paid the order again.

**Cause.** Books account only for the nonces from their first, and `recover` let orders have earlier ones.

**Fix.** `recover` fills the gap with seals, so no order has such a nonce. It refuses a gap of over 250, and says to begin a new journal. The old one has then signed nothing.

**Tests.** Those named B112, in `sdk/test/restore.test.ts`, which failed before, and in `withdrawals.test.ts`.

**Cost.** A fee and a block for each nonce of the gap. A gap that an older SDK mended was not filled: open that wallet's queue with the true `firstNonce`.

**Attacked.** In 152 of the wallets of [B110](B110-equal-orders-through-two-losses.md)'s attack, `firstNonce` was drawn from 0, 2 and 4, and the journal was lost six times. No order was paid twice.
The SDK from before the fix left a payment with no order in 15 of 148.

**Found by** an independent attack on the seals of withdrawals.
