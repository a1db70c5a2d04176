# B1166. A URL was refused as an id, and a half-paid file no longer finished

**Fixed.** Found by an independent test of the command line and the SDK, by a model. It came with the fix of [B1161](B1161-ids-in-another-code-page.md).

**How it showed.** `https://shop.example/refunds?order-id=5` was refused as having lost a letter. An earlier build had paid part of such a file, and this one paid no more of it. With the `?` taken out of the whole column, 6,000 rows made 7,000 transfers.

**Cause.** A query was known only by a key of letters, digits and `_`. The rule took no notice of what the journal had, and nothing tied an id to the same without its `?`.

**Fix.** A `?` is meant if any key follows it, or if it is the only one of a URL. Since that could be a lost letter too, letters are tried in its place.

If the journal has one of a file's ids with a `?` that would be refused now, an earlier build began that file, and its other rows are taken. An id with one `?` vouches only for others with one, so that it does not let a lost word through. The queue needs no such rule: it finishes the orders that it has, and refuses a new one alone.

An id that differs from an earlier one by a `?` that was taken out is refused.

**Cost.** The command line tries one more spelling for each character of a new id, and 296 for each of its first two `?`. If an earlier build paid only rows with one `?`, a row with several must be changed. The error names it.

**Tests.** `b1166_…` in the command line's `ambiguous`, `B1166` in the SDK's `orders`, and the pairs in `sdk/test/rewritten-ids.json`.
