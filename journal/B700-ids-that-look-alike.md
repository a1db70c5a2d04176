# B700. An id that changed unnoticed was paid again

**How it showed.** `007` saved as `7`, `é` in two code points, full-width digits, and `2027-01/17` saved as a date were each a new id.

**Cause.** The journal knows an id by the hash of its spelling.

**Fix.** Names that look the same have one plain form, which is hashed: compatibility forms, invisible characters, spaces, dashes, and Cyrillic or Greek twins of Latin letters. A name's own spelling is looked up first, so earlier journals keep their ids.

Names that differ visibly stay different ids, since calling `7` paid for `007` could be wrong too. But for each new id we hash the names that it could have been made from, by zeros, case, a mark, a date or rounding. If the journal has one for the same payee, the command refuses. That needs nothing new on disk, so it works on earlier journals.

An earlier release kept the hash of an id as it was spelt. So a new id is also looked up in its likely disguises: in full width, with other dashes, spaces or twins of its letters, and with an invisible character at any one place.
At first a file of over 20,000 rows was tried with fewer, and so paid such an id again. Now every file gets them all, unless the journal has no id but the file's own.

**Cost.** With release builds, `pay --check` of 200,000 new UUIDs takes 18.7 s of CPU, where the shorter search took 5.4 s. With ids such as `2027-01/10017` it takes 6.6 s for 3.6 s.

**Left, with no fix.** An id that an earlier release kept with several oddities at once is known only in that spelling. Take two journals of that release, each with one wage for the same payee. One paid it under an odd spelling of `jan-17`, and the other under `dec-17`. Each is now asked to pay `jan-17`.
Each holds only a SHA-256 hash, and an id has infinitely many spellings, so no search can tell them apart. Refusing both would refuse every wage that is equal to an earlier one, which is what the manual's ids with a month in them are for.
`known_b700` shows it. Ids that 7dac21e6 or a later build paid are not affected.

**Test.** `b700_…`, in the command line's `ambiguous`. It fails with the program of bf61214a.

**Found by** a model that read the project's journal for faults that were left.
