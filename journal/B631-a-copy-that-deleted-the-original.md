# B631. A copy of a store deleted the original's eras

**Fixed.** Found by an independent test of the operator's tools, by a model.

An archive's store was copied by `cp -a` to a validator with another `eras`. That one's start moved the eras, and removed the archive's folder. With the same setting, both wrote to one folder.

**Cause.** A folder counted as the store's own if its name began with `tessel-eras-`.

**Fix.** The folder names its owner ([316](316-whose-eras.md)). A node that finds another's copies it, and a tool that writes refuses. So a store that is moved to another file system also copies its eras, unless the operator hands the folder over as the error says. The guides now say `cp -RL`.

A folder that was linked by hand, or is of an earlier release on a file system with no times of birth, still went to the first store that started on it. Nothing tells the original from its copy there, so now neither takes it. Each makes its own folder of hard links, which takes no room.
The old names stay until the operator deletes them, so pruning frees none of those files until then. An empty file `owner` still hands a folder over as it is.

**Tests.** The `b631_` tests in `crates/node/src/eras/tests.rs`. The last replaces `known_b631`.
