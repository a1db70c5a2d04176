# B990. An error told its user to rename the row that was paid

**Found by** a reading of the code, by a model.

**How it showed.** `007` was paid. A later file had `7` and then `007`, for the same payee. The error named the line of `007`, and said to give each payment its own id. Under a new id that row would have been paid again.

**Cause.** Of two rows that are alike, it always named the later.

**Fix.** It names the one that the journal does not have, and says to delete it if it is the same payment.

**Test.** `b990_…`, in the command line's `ambiguous`. It fails without the fix.
