# B630. Looking at a backup took its old blocks out

**Fixed.** Found by an independent test of the operator's tools, by a model.

`history list` on an archive's backup moved its eras to the live disk, and left a link. Once that disk was lost, the backup had none of 5,000 transfers. `state` also migrated an old store, and `signer show` rewrote a record so that its own release could not read it.

**Cause.** Tools opened a home just as a node does.

**Fix.** Only a node moves the eras. Tools that look use layers that drop every write ([315](315-looking-without-writing.md)). A store of the old layout is read through a migrated copy in the temporary folder, which costs that room and time at each look.

**Left.** `signer show` may leave an empty mirror in the machine's memory.

**Test.** `b630_b642_a_tool_that_looks_changes_nothing_in_a_home_or_its_backup` and `b630_an_old_store_is_looked_at_whole_and_is_not_migrated_by_that`.
