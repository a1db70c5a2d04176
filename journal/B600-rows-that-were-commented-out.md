# B600. Rows that were commented out were paid

**How it showed.** A paid file whose rows were all marked with `#` was paid again. So was a marked row whose first column was a name. Under `# id,to,tag,amount`, the tag was paid as the amount.

**Cause.** A file of ids that all begin with `#` was taken for order numbers. Only the id was looked at, and a comment was never read.

**Fix.** A row whose first cell or id begins with `#`, `//`, `--` or `;` is refused. So is a row below a comment or title that lists the amount or the tag in another place. Obeying such a comment would be a guess too.
An id with `#` that the journal has already is still taken, since without its mark it would be a new id.

**Left.** A file cannot have new ids like `#1001`. `send --id` can.

**Test.** `b600_…`, in the command line's `ambiguous`. It fails with the program of bf61214a.

**Found by** an independent test of the command line, by a model.
