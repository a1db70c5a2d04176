# B2237. `pay --check` ignored a spending key's reserve

**Found by** an independent test of the clients, by a model.

**How it showed.** In 0.4.0 it passed a file of ids of which two rows in three were then paid.

**Cause.** The cost was compared with the whole balance.

**Fix.** That of B2014 had mended it. A single transfer that is refused with `reserve` now ends at once too.

**Test.** `b2237_…`, in the command line's `orders`. It fails with release 0.4.0.
