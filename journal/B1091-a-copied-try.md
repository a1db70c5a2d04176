# B1091. After a restore, a new order was shown an old receipt

**Fixed.** Found by an independent test of the command line, by a model.

**How it showed.** A journal was backed up while a `send` with no id waited, and that command then showed its receipt. After a restore, a new equal order exited 0 with that receipt, and paid nothing. With `cp -r` the backup could be of any age.

**Cause.** An open try was taken for the command's own if its file was under an hour old. A copy may be dated by the copying, and does not know what the original has shown since.

**Fix.** Each such try has a mark that holds its own inode and time of creation. Where those differ, the journal is a copy, and `send` treats the try as an old one: it pays nothing, says what became of it, and exits 1.

The marks went with [entry 415](415-a-send-that-does-not-guess.md), since no journal passes an old receipt off now.

**Cost.** A `send` with no id that is repeated from a copy of its journal exits 1, where it printed the receipt. Tries of earlier builds have no mark, and go by their dates. A disk's snapshot keeps the inode, which is part of [B705](B705-an-end-that-was-learnt-elsewhere.md).

**Not taken.** Writing the time into the try bounds its age, but leaves every restore within the hour.

**Test.** `b1091_…` in the command line's `journals`.
