# B631. A copy of a store deleted the original's eras

**In part.** Found by an independent test of the operator's tools, by a model.

An archive's store was copied by `cp -a` to a validator with another `eras`. That one's start moved the eras, and removed the archive's folder. With the same setting, both wrote to one folder.

**Cause.** A folder counted as the store's own if its name began with `tessel-eras-`.

**Fix.** The folder names its owner ([316](316-whose-eras.md)). A node that finds another's copies it, and a tool that writes refuses. So a store that is moved to another file system also copies its eras, unless the operator hands the folder over as the error says. The guides now say `cp -RL`.

**Left.** A folder that was linked by hand, or is of an earlier release on a file system with no times of birth, goes to the first store that starts on it. `known_b631` shows that.

**Test.** `b631_a_copy_of_a_store_neither_shares_nor_removes_the_eras_of_the_original`, and the three after it.
