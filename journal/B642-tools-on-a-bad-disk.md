# B642. No tool ran on a disk that was full or read-only

**Fixed.** Found by an independent test of the operator's tools, by a model.

`list`, `export`, `forget` and `state` all failed.

**Cause.** Every opening wrote the last frame again, and made a new `confirmed`.

**Fix.** They no longer write ([B630](B630-a-look-that-emptied-a-backup.md)), and `forget` makes its own room ([B640](B640-forgetting-on-a-full-disk.md)).

**Test.** `b630_b642_a_tool_that_looks_changes_nothing_in_a_home_or_its_backup`.
