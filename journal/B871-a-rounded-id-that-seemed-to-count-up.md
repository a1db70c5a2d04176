# B871. A rounded id was paid again if the id before it was known

**How it showed.** The SDK's queue paid `1234567890123419`, and then its rounded form `1234567890123420`. It also paid `2027.20` again as `2027.2`, if it knew `2027.1`.

After the first fix, a tester saved the paid ids `1234` to `1238` as `1,234` and so on, below a new `1,233`. The queue and `tessel pay` paid them all again.

**Cause.** To let ids count up ([B718](B718-a-month-rewritten.md)), it compared an id with no other of equal value once it knew the one before.

**Fix.** That excuse is gone, from the queue and from the command line. An id is refused if an equal payment's id may be its shortened form, or the other way round, whatever ids lie between.

**What failed.** The first fix excused an id only from its own shortened forms, so `…423` was still paid after `…420` if `…422` was known. Looking for a gap would not end it either: `…421` follows its own rounded form with none.

**Cost.** Payments with one payee, amount and tag cannot have the ids `7.1` and `7.10`, nor a number of over 15 digits and the round number next to it. The error says to put a word before the new id, as in `loan-7.10`. Such ids are still paid if their terms differ.

**Test.** Two named `b871_…` in the command line's `ambiguous`, and two named B871 in `sdk/test/orders.test.ts`. They fail without the fix.

**Found by** a reading of the fix of B718, by a model, and an independent test of the clients.
