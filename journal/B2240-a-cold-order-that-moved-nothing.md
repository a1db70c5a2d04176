# B2240. `transfer submit` did not say that an order was paid earlier, or ended late

**Found by** an independent test of the clients, by a model.

**How it showed.** A second signing of a paid order said "Final after 0.0 s" and `"earlier": false`. One whose fee lacked a record's waited 120 s.

**Cause.** Any receipt was taken for that of the file. And the refusal invites a retry, though waiting does not mend it.

**Fix.** Another signing's receipt is shown as earlier, and `transfer build` says that the number is used. `record_fee_missing` ends the command once each node has said so.

**Test.** `b2240_…`, in the command line's `orders`. It fails without the fix.
