# B1168. A file that was saved twice was paid again

**Fixed.** Found by an independent test of the command line and the SDK, by a model.

**How it showed.** One save makes `2027-01-17` of `="2027-01-17"`, and the next makes `1/17/2027`. That was paid as a new id. So were rounded numbers and decimals, and `27-Jan`, which `2027-01` becomes by way of `Jan-27`.

**Cause.** [B1161](B1161-ids-in-another-code-page.md) followed a formula only to its text and to other leading zeros. No date was read as a short year and a month.

**Fix.** Every form of a formula's text is a form of the formula. Two formulas are no more alike than before, so `="1.1"` is paid after `="1.10"`. A number before a month's name may be a year. No spreadsheet was run.

**Cost.** The command line tries each rewritten form of a new id as a formula too, which doubles those.

**Tests.** `b1168_…` in the command line's `ambiguous`, `B1168` in the SDK's `orders`, and the pairs in `sdk/test/rewritten-ids.json`.
