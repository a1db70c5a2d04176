# B764. A segment that was set aside could stay in the log

**Fixed.** Found by a model that read what the code assumes of Linux.

It takes two damages before one fold. A later fold could then replay old frames.

**Cause.** The first healing links the segment into `damaged`, and a rename between two links to one file does nothing.

**Fix.** The source is removed afterwards. The file system in memory now renames as Linux does.

**Test.** `b764_a_segment_is_set_aside_even_if_an_earlier_healing_has_linked_it_there`.
