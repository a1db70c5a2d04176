# B1165. A tag that had been rounded through a float was paid

**Fixed in part.** Found by an independent test of the command line, by a model.

**How it showed.** If some rows have no tag, pandas reads that column as floats. It saved the tag `9123456789012345` as `9123456789012344.0`, and `tessel pay` paid that.

**Cause.** `.0` was dropped from any number, and only a spreadsheet's 15 digits were known as rounding.

**Fix.** A tag, an amount or a first balance of 2^53 or more is refused if it has decimals. For ids, see [B1167](B1167-an-id-that-has-been-a-float.md).

**Left, with no fix.** Some programs write the rounded number with no decimals, such as `1234567890123456768` for `1234567890123456789`. That row is byte for byte the one that the manual prescribes for the first of these tags.
Refusing every tag that a float can hold would stop true files. Half of those just above 2^53 are such, and so are most that a program makes from a time and a counter.

**Tests.** `b1165_…` and `known_b1165_…` in the command line's `ambiguous`.
