# B2052. A distant standby said that the key may have leaked

**Found by** an independent check of clients' records, by a model.

**How it showed.** After a planned handover on links of 600 ms, the new node logged an error: its seat was taken, and the key might have leaked.

**Cause.** No peer had answered it for ten slots, since a standby asks none. And peers still sent to the other node, as they do for the first round trips.

**Fix.** Its peers' silence counts from the takeover, and where they send counts from 20 s after it.

**Test.** `b2052_…`, in the command line's `failover`. It fails without the fix.
