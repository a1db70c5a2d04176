# B930. A lost file of headers costs bodies that are sound on the disk

**Open.** Found by an independent test of the store, by a model.

**Seen.** An archive had the last copy of some eras, and lost one old pack. It fetched the headers again, but 95 bodies stayed lost, though their files were unchanged.

**Cause.** Only a pack says where its bodies are, and an era's file has no table of its own. No fix was tried. It needs a second copy of those places, or a search of the files for what the headers name.

**Test.** `known_b930` in `crates/store/tests/recovery.rs`.
