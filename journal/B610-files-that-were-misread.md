# B610. Cut files, commas and rounded tags paid other sums

**How it showed.** A file that ended within `3100` paid 31. `2,500` before a column of notes paid 2. A tag that a spreadsheet had rounded was paid.

**Cause.** The CSV reader closes a quote at the end of its input. A header was taken to settle every comma. The advice for `1.2E+19` led to the rounded digits.

**Fix.** These are refused with their line: an open quote, a number that could go on in the next cell, a tag with only zeros after 15 digits, and a last row with no line break that is shorter than the others or ends in an unquoted amount or id.
The last costs a line break to users of programs that write none. One true tag of 16 digits in ten needs a `+`.

**Left.** Nothing shows a cut between two rows, or within a tag that is still as long as every other. Under a header that puts the tag after the amount, `2,500` is 2 with the tag 500 if all rows have as many cells.

**Test.** `b610_…`, in the command line's `ambiguous`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
