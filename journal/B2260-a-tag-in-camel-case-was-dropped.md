# B2260. A tag under `destTagId` was dropped

**Found by** an independent test of the clients, by a model.

**How it showed.** A file with a column `DestinationTagNumber` or `destTagId` was paid with no tags. Release 0.4.0 refused it.

**Cause.** B2101's fix looked for `tag` only at the ends of a name's words, and a name in camel case is one word.

**Fix.** `tag` anywhere in a name counts again, except in a word's ending `tage`, as in `percentage`. Splitting at capitals would have missed `DESTTAGID`. A number under `Ref No`, `dt no` or `D.T.` stops a file that has no column `tag`.

**Cost.** A column such as `Staging` must be renamed, as in 0.4.0.

**Test.** `b2260_…` in the command line's `ambiguous`. It fails without the fix.
