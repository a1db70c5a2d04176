# B863. A `send` whose caller had died counted its receipt as shown

**How it showed.** A program ran `send` with no id through a pipe, and was killed. It then repeated the command, and the payee had 5,000 for 2,500.

**Cause.** A broken pipe was no error, so the try was settled as if its receipt had been read.

**Fix.** Nothing is noted as shown unless it was written. A `send` with no id then exits 1, since its repeat will print the same receipt.
The text goes out in one write. With two, `| head -1` made one in ten count as unread.

**Test.** `b863_…`, in the command line's `once`.

**Found by** an independent test of the clients, by a model.
