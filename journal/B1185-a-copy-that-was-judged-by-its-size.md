# B1185. The sound copy of a recent file was deleted, since the era's had the same size

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** A move of the eras copied a bad page as zeros, in a file that `store/outgoing` still had. Two snapshots later the node deleted that sound file, and a paid block was gone.

**Cause.** A file counted as copied if its era had one of that name and size.

**Fix.** Before a file leaves `outgoing`, it is compared with the era's. If they differ, or a read fails, it is copied again. The era's earlier file stays under another name, where the search finds it if it was the sound one.

**Cost.** Each file is read back once from the disk of eras, by the thread that copies there. One that cannot be read stays in `outgoing` until its era is pruned.

**Test.** `b1185_` in `crates/store/tests/set_aside.rs`, and the tester's script on a real node.
