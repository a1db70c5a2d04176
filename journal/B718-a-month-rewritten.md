# B718. An id that a spreadsheet rewrote as a month or a decimal is paid again

**How it showed.** `2027.10` was paid, saved as `2027.1`, and paid again. So was `2027-01` as `Jan-27`.

**Cause.** `other_forms` knows neither change. The same test showed that the rest of [B700](B700-ids-that-look-alike.md) includes dashes, and no-break or doubled spaces.

**Fix.** None, and it is open. `2027.1` and `2027.10` are also January and October, so a refusal would stop honest files.

**Test.** `known_b718_…`, in the command line's `ambiguous`.

**Found by** an independent test of the journal, by a model.
