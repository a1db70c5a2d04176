# B1166. A URL was refused as an id, and a half-paid file no longer finished

**Fixed.** Found by an independent test of the command line and the SDK, by a model. It came with the fix of [B1161](B1161-ids-in-another-code-page.md).

**How it showed.** `https://shop.example/refunds?order-id=5` was refused as having lost a letter. An earlier build had paid part of such a file, and this one paid no more of it. With the `?` taken out of the whole column, 6,000 rows made 7,000 transfers.

**Cause.** A query was known only by a key of letters, digits and `_`. The rule took no notice of what the journal had, and nothing tied an id to the same without its `?`.

**Fix.** A `?` is meant if a key follows it, or if it is the only one of a URL. Since that could be a lost letter too, letters are tried in its place.

An id that the journal has is taken whatever its `?`. The error names a new one, which alone must be changed.

**What failed.** At first one such known id vouched for all the file's other rows, so that a file which an earlier build began would finish untouched. A second independent test, by a model, paid rows twice by that: a full-width `？` is filed as `?`, so it let lost letters through. That rule was taken out.

Any key at all also counted at first, and that test paid `blok-?/id=17` after `blok-Б/id=17`. A key now has only letters, digits and `_.-[]%`. A rare letter that is lost from a URL with no query still passes, which is the open part of B1161.

An id that differs from an earlier one by a `?` that was taken out is refused.

**Cost.** The command line tries one more spelling for each character of a new id, and 296 for each of its first two `?`. Ids that are URLs take it 3.6 times as long to prepare. The queue tries each letter that its ids have had, so 1,000 URLs took 17.5 s after 2,100 different letters, where they took 0.8 s.

**Tests.** `b1166_…` in the command line's `ambiguous`, `B1166` in the SDK's `orders`, and the pairs in `sdk/test/rewritten-ids.json`.
