# B864. Two forms of one id were both paid if they came together

**How it showed.** The queue was asked for `007` and `7` at once, with equal terms, and paid both. One after the other, the second was refused.

**Cause.** A new id was compared with the journal, and not with the others that were being saved. `tessel pay` compared a file's rows by zeros, and not by capitals.

**Fix.** The queue compares each arrival with those before it. `pay` compares a file's rows with each other by the same changes, and leaves them out when it searches the journal. So a kill does not change the verdict on a file, as it did after the first fix.

**Left.** Once the queue keeps only an order's id, it has no payee to compare. It then takes `7` for a new id though `007` was paid, as it must if the payees differ.

**Test.** B864 in `sdk/test/orders.test.ts`, and `b700_ids_that_look_…` in the command line's `ambiguous`.

**Found by** an independent test of the clients, by a model.
