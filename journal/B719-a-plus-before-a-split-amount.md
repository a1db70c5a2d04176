# B719. A plus hid that a comma had split an amount

**How it showed.** `a,dev:1,+2,500` was read as 2 with the tag 500.

**Cause.** An amount may have a plus, but `may_split` wanted digits alone.

**Fix.** It passes over the plus.

**Decimal commas.** Under `id,to,amount,note`, the row `a,dev:1,12,50` paid 12. An amount that is followed by a comma and up to three digits, with or without a currency, is now refused if the row would also fit with the two as one cell. That holds for first balances too.

**Left, with no fix.** Under `id,to,amount,tag`, or with no header, that row pays 12 with the tag 50. It is byte for byte the row that the manual prescribes for that payment. Refusing it would refuse every documented row whose tag has one or two digits, such as the manual's customer 42.
Only one of its two readings is a payment at all, since amounts are whole numbers. So nothing is chosen between two orders: a file with 12.50 in it is at fault, and its fault has left no trace in that row. One row such as `12,00` or `12,05` shows it, and stops the whole file.
The same goes for a whole row whose next cell has four digits or more. A file with semicolons or tabs, as spreadsheets save where commas are decimal, has no such row.

**Test.** Two named `b719_…`, which fail without their fixes, and `known_b719_…`, in the command line's `ambiguous`.

**Found by** an independent test of the journal, by a model.

**Since [700](700-a-doubt-stops-a-file.md)** `12,50` before any column but the tag is refused, unless another row or a total vouches for it.
