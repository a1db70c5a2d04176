# B2101. A tag under another name was dropped

**Found by** an independent test of other systems' kinds of fault, by a model.

**How it showed.** A file with its tags under `DT`, `payment id` or `reference`, or under `memo` beside an empty `tag`, was paid with no tags. One with a column `percentage` was refused.

**Cause.** Only a header with no `tag` was checked, and only for the letters `tag` and `memo` anywhere in a name.

**Fix.** Names are read by their words, and `DT` is among them. A row stops the file if such a column has a number that is not its tag. If there is no column `tag`, a number under a name such as `reference` does so too. Text there cannot be a tag, and is passed over.

**Cost.** A file with numeric references and no tags must rename that column, or add an empty column `tag`.

**Test.** `b2101_…` in the command line's `ambiguous`. It fails without the fix.
