# B718. An id that a spreadsheet rewrote as a month or a decimal is paid again

**How it showed.** `2027.10` was paid, saved as `2027.1`, and paid again. So was `2027-01` as `Jan-27`.

**Cause.** The list of an id's other forms knew neither change.

**Fix.** An id is read as each number, date or time that a spreadsheet could take it for, and that value is written in each way that one could save it. That covers decimals, thousands, months by name in nine languages, dates with no day or no year, serial days and times.
A new id is refused if the journal has any of those for the same payee, amount and tag. Nothing new is stored, so it works on earlier journals. The SDK's queue has the same rule.

An id that follows on from another, as `2027.10` from `2027.9`, is not suspected of having lost digits. The first fix lacked that, and refused ids that count up.

**Left. Open:** a date with a time of day, and `Jan2027` with no separator, are not known in their other forms. `known_b718` shows the first. Listing a timestamp's forms would take hundreds of hashes for each row, so the fix is to keep the names in the journal.

**Test.** `b718_…` in the command line's `ambiguous`, which was `known_b718`. The pairs in `sdk/test/rewritten-ids.json` are run both ways, by the command line and by the SDK.

**Found by** an independent test of the journal, by a model.
