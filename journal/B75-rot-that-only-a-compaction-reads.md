# B75. Rot that only a compaction read ended the node at every start, and was not called damage

**How it showed.** With one wrong bit in an old table, a node ran until a compaction came to that table. It then ended with "check the disk and its free space, then start again", and so at each start after
(`blackbox/disk/rot_in_compaction.py`). With the bit among a table's links to its files of values, it panicked. [B7](B07-a-halt-is-forgotten.md)'s 5,000 flips had missed both, since their nodes were idle.

**Cause.** When fjall's worker dies, later writes are told only that. And fjall believes those links, and the count of a file's sections, before any checksum has covered them.

**Fix.** `store/src/tables.rs`. A write that finds the worker dead asks fjall which compaction is next, and holds that one's files to the checksums in the list. So the error names the file, and says what to do.
Before fjall opens, the end of each listed file must parse, and its links must name listed files.

**Tests.** The store's `rot_that_only_a_compaction_reads_is_called_damage_at_each_start`, and `a_wrong_bit_in_what_fjall_believes_of_a_table_...` in `recovery`.
Of 600 flips in the tables and files of values of a small store, each followed by six flushes of every tree, 31 gave the wrong advice before the fix, and none after. None gave a wrong value.

**Cost.** A start opens each table once more, and reads its end. That was not timed on a large store. lsm-tree is now held to one exact version too.

**What failed.** Checking whole tables at a start. It reads gigabytes of an old archive, and one bad block would then lock up all the rest of it.

**What is left.** A link that rots while the node runs still makes it panic, once: the next start names the file. A link that rots into the number of another listed file is not noticed.
By a reading of lsm-tree, that can cost a pruning node a file of bodies that two tables share. It was not reproduced.

**Attacked.** An independent attack asked, by reading lsm-tree, whether a sound table can link to a file that is not listed, which would refuse a sound store. It cannot: a link is noted only after its entry is written, and a file that
another table links to is never copied away. The 24 starts after failed compactions in [B16](B16-pruned-bodies-stay.md) all passed the check.

**Attacked** again: `rot_in_compaction.py` held, and each of three starts ended by naming the file.

**Found by:** not recorded.
