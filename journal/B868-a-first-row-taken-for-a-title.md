# B868. A broken first row was taken for a title, and left unpaid

**How it showed.** In a file with no header, a first row such as `a,,"2,500"` was passed over, and `pay` exited 0.

**Cause.** A row with no payee and no whole amount was a title unless it had three filled cells.

**Fix.** Two filled cells among three are enough to stop the file, unless a header follows. The error names that line.

**Test.** `b868_…`, in the command line's `ambiguous`.

**Found by** a reading of the code, by a model.
