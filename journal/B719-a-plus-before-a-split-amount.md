# B719. A plus hid that a comma had split an amount

**How it showed.** `a,dev:1,+2,500` was read as 2 with the tag 500.

**Cause.** An amount may have a plus, but `may_split` wanted digits alone.

**Fix.** It passes over the plus.

**Left.** Under `id,to,amount,note`, the row `a,dev:1,12,50` pays 12, with the note 50. Nothing tells a decimal comma from such a row.

**Test.** `b719_…`, which fails without the fix, and `known_b719_…`, in the command line's `ambiguous`.

**Found by** an independent test of the journal, by a model.
