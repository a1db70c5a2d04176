# B700. An id that changed unnoticed was paid again

**How it showed.** `007` saved as `7`, `é` in two code points, full-width digits, and `2027-01/17` saved as a date were each a new id.

**Cause.** The journal knows an id by the hash of its spelling.

**Fix.** Names that look the same have one plain form, which is hashed: compatibility forms, invisible characters, spaces, dashes, and Cyrillic or Greek twins of Latin letters. A name's own spelling is looked up first, so earlier journals keep their ids.

Names that differ visibly stay different ids, since calling `7` paid for `007` could be wrong too. But for each new id we hash the names that it could have been made from, by zeros, case, a mark, a date or rounding. If the journal has one for the same payee, the command refuses. That needs nothing new on disk, so it works on earlier journals. It costs up to 25 hashes for most ids.

**Left.** An id that an earlier release kept with full-width or invisible characters is known only in that spelling. An earlier release does not know the plain form. `known_b700` shows the first of these.

**Test.** `b700_…`, in the command line's `ambiguous`. It fails with the program of bf61214a.

**Found by** a model that read the project's journal for faults that were left.
