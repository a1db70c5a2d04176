# B2013. The pages showed a cancelled order as paid, and gave a wage an order's number

**Found by** an independent test of the pages, by a model.

**How it showed.** A cancellation's page had the heading and the green badge of a payment, and "Orders paid" counted it. A wage was "Order 4096". In lists, changes of settings and cancellations were payments of 0, and a phone showed no order's number. A refresh took the focus from "Earlier".

**Cause.** The pages told transfers apart only by the range of their nonce, and the chain counts used numbers, not payments.

**Fix.** Each kind has its name on its page and in every list. An account's page counts paid and cancelled orders apart if its list has them all, and otherwise says "paid or cancelled". A link that has the focus is updated in place. The tab's title shows a stall.

A pending transfer still shows only its id, since the API says no more of it. Going back still forgets paused rows.

**Test.** `B2013`, three times, in the SDK's `pages.drill`, in Chromium. Each fails without the fix.
