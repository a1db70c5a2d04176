# B2002. An id was paid again as an order, with its journal there

**Found by** an independent test of the clients, by a model.

**How it showed.** `--id 000018` and then `--order 000018` paid twice. So did a file whose header was changed from `id` to `order`.

**Cause.** An order was looked for in the journal under two spellings, `18` and `#18`, and its reader takes many more.

**Fix.** It is looked for with every count of zeros up to 24 digits, and with each mark that the reader takes. That needs no new record, so it guards the journals of earlier releases too. An id in full-width digits is looked up as an order as well.

**Cost.** About 190 hashes for each order, if the wallet's journal has any id.

**Left.** A file with both columns that 0.4.0 paid by its ids, and that is then run without them, is paid again: that journal kept no order. The refusal of such a file ([B2001](B2001-a-column-that-turned-orders-off.md)) says to finish it by its ids.

**Test.** `b2002_…` in the command line's `orders`. It fails without the fix.
