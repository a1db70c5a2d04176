# B864. Two forms of one id were both paid if they came together

**How it showed.** The queue was asked for `007` and `7` at once, with equal terms, and paid both. One after the other, the second was refused.

**Cause.** A new id was compared with the journal, and not with the others that were being saved. `tessel pay` compared a file's rows by zeros, and not by capitals.

**Fix.** The queue compares each arrival with those before it. `pay` compares a file's rows with each other by the same changes, and leaves them out when it searches the journal. So a kill does not change the verdict on a file, as it did after the first fix.

**Old orders.** Once the queue kept only an order's id, it compared no new id with it, and paid `7` after `007`. Those ids now have the same index as the recent ones. Their payees are gone, so a new id that is like one of them is refused whatever it pays.
Nothing new is stored, so that holds for earlier journals.

**Cost.** Opening takes 3 to 7 µs more for each old id that is in no run. One with capitals takes 140 more bytes of memory, and a number of over 15 digits 240.
An id such as `17.10` is refused once only the id is left of `17.1`, though it may be a new order. A word before it gets it paid.

**Left, with no fix.** Capitals are not compared with old ids in a queue that holds two ids which differ only in theirs. Take two such queues, each with nothing left of the order `Xa` but its id. One is asked for that order again, as `xa`. The other numbers its orders in base 62, and has come to `xa`.
Their journals and their calls are the same. Refusing both would refuse most orders of the second from then on, and no prefix would help. Keeping each payee is ruled out by the promise that ids which count up take no room, and earlier journals have dropped them.

**Test.** Three named B864 in `sdk/test/orders.test.ts`, and `b700_ids_that_look_…` in the command line's `ambiguous`. They fail without their fixes. `known_b864` shows the rest.

**Found by** an independent test of the clients, by a model.
