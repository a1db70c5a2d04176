# B2282. The SDK's queue blames the present spending key, and then pays

**Found by** an independent test of the fix of B2014, by a model. **Open.**

**How it shows.** After a spending key is replaced, the queue says to open it with the present one. Opened so, `pay` throws the same `Blocked`, and the order is paid within a second. It is paid once, and the error says that it may be.

**Cause.** The journal's old signings are sent first, and their refusal is taken for the present key's.

**A lead.** Sign again at once whatever another key has signed, and heed `not_spending_key` only for this key's signings.
