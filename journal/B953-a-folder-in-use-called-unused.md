# B953. The log called a folder unused that held all the eras

**Fixed.** Found by a model, on a real node whose `store/eras` was linked by hand to a whole disk.

**Seen.** The store made its own folder within that one, and logged that the outer "is no longer used". An operator who emptied it would have deleted every old block.

**Cause.** The message assumed that the new folder lies elsewhere.

**Fix.** It names the folder that is in use, and calls only the rest unused.

**Test.** `b953_` in `crates/node/src/eras/tests.rs`.
