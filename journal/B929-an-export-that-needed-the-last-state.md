# B929. One damaged recent body kept `history export` from saving anything

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** With a flipped bit at height 527 of 547, it wrote no file. A damaged snapshot did the same.

**Cause.** It began by loading the state at the tip.

**Fix.** It falls back on the latest state that it can reach. A later block that names a newer account cannot be checked, and is reported with the damaged ones.

**Test.** `b929_` in `crates/cli/tests/user/backups.rs`.
