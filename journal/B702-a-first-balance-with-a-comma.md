# B702. A first balance of `1,000` was read as 1

**How it showed.** It took a header with a third column.

**Cause.** Only cells beyond the header's were checked.

**Fix.** `genesis` has the payroll's test for a number that may go on in the next cell.

**Test.** `b702_…`, in the command line's `saved`. It fails with the program of bf61214a.

**Found by** a model that read the project's journal for faults that were left.
