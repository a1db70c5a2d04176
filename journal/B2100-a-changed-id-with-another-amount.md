# B2100. A changed id with a corrected amount was paid a second time

**Found by** a comparison of the promises of 0.3.0 and 0.4.0, by a model.

**How it showed.** `007` was paid. The file was opened in a spreadsheet to correct that row's amount, and came back with `7`, which was paid as well.

**Cause.** [475](475-one-rule-for-ids.md) had made ids that are alike count only for an equal payment.

**Fix.** They count for the same payee. Only the likenesses that programs count through, such as `7.1` and `7.10`, still need an equal payment. See [700](700-a-doubt-stops-a-file.md).

**Cost.** A payee's ids that differ only in zeros, capitals or the form of a date need a word before the later one. A file whose ids look like dates, and whose payees repeat, takes up to a millisecond of processor time for each row, as in 0.3.0.

**Test.** `b2100_…` in the command line's `ambiguous`. It fails without the fix.
