# B718. An id that a spreadsheet rewrote as a month or a decimal is paid again

**How it showed.** `2027.10` was paid, saved as `2027.1`, and paid again. So was `2027-01` as `Jan-27`.

**Cause.** The list of an id's other forms knew neither change.

**Fix.** An id is read as each number, date or time that a spreadsheet could take it for, and that value is written in each way that one could save it. That covers decimals, thousands, months by name in nine languages, dates with no day or no year, serial days, times and timestamps.
A new id is refused if the journal has any of those for the same payee, amount and tag. Nothing new is stored, so it works on earlier journals. The SDK's queue has the same rule.

For a time, an id that followed on from another was not suspected of having lost digits. That paid some twice: see [B871](B871-a-rounded-id-that-seemed-to-count-up.md).

**Cost.** Up to some hundreds of spellings for a new id, if it is a date or a timestamp. The forms were listed by hand, and no spreadsheet was run.

**Test.** `b718_…` in the command line's `ambiguous`, which was `known_b718`. The pairs in `sdk/test/rewritten-ids.json` are run both ways, by the command line and by the SDK.

**Found by** an independent test of the journal, by a model.
