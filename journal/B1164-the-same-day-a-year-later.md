# B1164. An id that is a date was refused a year after the same day

**Fixed.** Found by an independent test of the command line, by a model.

**How it showed.** A supplier was paid as `2027-01-15`. The id `2028-01-15` then stopped its whole file, as a changed copy of that one.

**Cause.** A spreadsheet may drop a date's year, or fill one in. The command did both in a row, which gave the same day of every year. The SDK did not.

**Fix.** A year is filled in only for an id that has none.

**Test.** Four pairs under `apart` in `sdk/test/rewritten-ids.json`, which both run.
