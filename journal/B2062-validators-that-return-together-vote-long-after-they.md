# B2062. Validators that return together vote long after they are level

**Found by** a drill among 1,200, by a model.

**How it showed.** When 380 of 1,200 return at 3,000 transfers a second, half vote only after 12 s, though they have caught up after 3 s. The last validator needed 27 s for a new block, which breaks the promise of five slots. The last voted after 35 s. The slowest were on hosts that had lost half of their time to other guests.

**Cause.** It is not traced. A validator sits out some rounds after a start, and rounds were being lost.

**Open.** No mend is named.
