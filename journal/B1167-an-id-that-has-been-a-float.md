# B1167. A long id that had been through a float was paid again

**Fixed.** Found by an independent test of the command line and the SDK, by a model.

**How it showed.** `1234567890173456789` was paid, and again as `1234567890173457000`, which `JSON.parse` makes of it. So were `1234567890173456896` and, in the queue, a float with `.0`.

**Cause.** Only a spreadsheet's 15 digits were known as rounding. [B1165](B1165-a-tag-that-has-been-a-float.md) had mended tags and amounts alone.

**Fix.** A number of 2^53 or more is alike to its float, written by the fewest digits or exactly, with or without `.0`. So a new id in one form is refused if an equal payment has the other. Nothing new is stored.

**Cost.** For a new id that is written as a float is, the command line tries each number that rounds to it: up to 2,049 below 2^64. Long ids that count up are refused more often than before, if their payments are equal or the queue keeps only the earlier id. A word before them gets them paid.

**Tests.** `b1167_…` in the command line's `ambiguous`, `B1167` in the SDK's `orders`, and the pairs in `sdk/test/rewritten-ids.json`.

An independent test, by a model, measured `pay --check` on 20,000 rows. Ids that count up within a millisecond, as Snowflake ids do, take 3.3 times the processor time. Ids that are all exact floats of 64 bits take 34 s, where they took 1.5 s.
