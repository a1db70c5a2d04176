# B87. Without the engine's empty lock file, a sound store was called damaged

**How it showed.** With `data/store/fjall/lock` removed, as after a crash by habit, or by a backup that leaves such files out, a node never started. It named no file, and told its operator to move the store aside.
For an archive that can be the only copy of its history.

**Cause.** fjall opens that file without creating it, and a missing file counts as damage.

**Fix.** A start creates it. Tessel's own lock is on the store's folder, and is held by then.

**Test.** `a_store_needs_neither_its_lock_file_nor_its_empty_folders`, in the store's `recovery`. It failed without the fix. The folders were never needed.

**Cost.** None.

**Attacked,** by reading only. The file is made after the folder is locked and the journals are inspected, so two processes still cannot share a store, and one that is refused for its journal is left as it was.

**Found by** a fresh audit of the store.
