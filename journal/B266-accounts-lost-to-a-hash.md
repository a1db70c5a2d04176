# B266. `tessel genesis` left accounts out in silence

**Cause.** Any `#` outside quotes began a comment, and spreadsheets do not quote one. So a first row `Fund #1,ADDRESS,10` became a title, and rows that began with `#1` or `#N/A` vanished. A quote that was never closed, in a column of notes, took in all later rows.
A chain's first balances can never be changed.

**Fix.** A `#` between a line's start and its wallet is text. A line that starts like `#1,` may as well be a row that was commented out, so it is refused with both readings. So is a cell whose later lines name a wallet.

**Left.** Under a header with a third column, a hand-typed `ADDRESS,1,000` is a balance of 1 with the note `000`. It is sound CSV, and spreadsheets quote such a number. The command prints the total.

**Test.** `b266_…` in the command line's `saved`, which founded another chain without the fix.

**Found** in [a trial of the new defaults](117-the-defaults-tried-by-a-stranger.md).
