# B2304. Orders were slow to get receipts while a key was replaced

**Found by** a model, in [entry 560](560-a-strangers-trial-of-orders.md).

**How it showed.** While a spending key was replaced, two workers waited 1.4 and 4.6 s at the median, though their orders were paid at once. The cause is not known. A thief beside them waited 0.24 s.

**Cause.** It is not traced.

**Open.** No mend is named.
