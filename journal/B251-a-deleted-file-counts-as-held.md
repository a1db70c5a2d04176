# B251. The blocks of a deleted file count as held until one is read

**Fixed.** Found in [entry 116](116-disks-as-an-operator-meets-them.md).

**Cause.** The manifest lists eras, and not their files. A start sees that an era's folder has gone, and one read of a missing file loses all its heights. But the reading back goes in order, at five eras a day, while 21 are made.
Meanwhile the node confirmed that era to those who prune. Blocks were lost only if the era's other keepers lost them too.

**Fix.** Before a keeper answers for a complete era, a worker compares the place of each body with the size of its file. What is missing is fetched again. A look counts for 64 slots, which bounds what peers can make a node read.
Validators count the copies of every era in turn, so each era is looked over even if nobody prunes it. A file that is deleted just after a look is missed for those 64 slots, and rot inside a file is still found only by reading back.

Listing the files in the manifest would have changed its format, and found a loss only at a start. Reading back in strides would still have taken weeks on a year's archive.

**Tests.** `a_keeper_whose_files_have_just_been_deleted_does_not_say_that_it_holds_those_blocks` and `a_look_over_an_era_finds_a_file_that_is_deleted_or_cut_short`, which replaces `known_b251`.
