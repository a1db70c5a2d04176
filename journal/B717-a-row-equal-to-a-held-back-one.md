# B717. A held-back row let an equal row be paid again

**How it showed.** Row a's try was lost, and another journal paid the equal row b with that nonce. The first journal then held a back, and paid b again.

**Cause.** `check_outside` left out each payment that held a row back, though it may have been for any equal row.

**Fix.** That exception is gone. Such a file pays nothing until its user has checked the books.

**Test.** `b717_…`, in the command line's `journals`. It fails without the fix.

**Found by** an independent test of the journal, by a model.
