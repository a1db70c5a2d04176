# B928. The check of a backup read the original store

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** With an absolute `data`, `history list` passed a copy of the home whose files of blocks were empty.

**Cause.** The copy's config led to the original, and the output named no path.

**Fix.** `tessel history` refuses a home that has a store while its config names another outside it. `list` warns of any store outside the home.

**Test.** `b928_` in `crates/cli/tests/user/backups.rs`.
