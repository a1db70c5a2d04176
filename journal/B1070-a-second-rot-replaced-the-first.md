# B1070. A second rot in the log could destroy what the first had set aside

**Fixed.** Found by a model, in asking whether anything deletes a file before it has been searched.

**Seen.** In a test, a store whose log rotted three times kept one of the three segments, or none.

**Cause.** A log that has gone back uses its segments' numbers again, and `store/damaged` named files by that number. So a later segment replaced an earlier one, or was not kept since the name was taken. On a file system with no hard links, the rest of the broken segment was never kept.

**Fix.** Each different segment gets a name of its own, and is copied where no link can be made.

**Cost.** A start that cannot keep the segment, as on a full disk with no hard links, now fails until it can.

**Test.** `b1070_` in `crates/store/tests/set_aside.rs`.
