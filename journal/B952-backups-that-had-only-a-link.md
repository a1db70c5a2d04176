# B952. `history list` passed backups that had only a link

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** A home whose `data` is a link was copied with `cp -a`. The text warned, but the JSON said `"is_sound": true`. A copy whose `store/eras` was a link made by hand got no warning at all.

**Cause.** The fix for B928 changed only the text. A linked folder of eras drew a warning only if it named another store as its owner.

**Fix.** Any such folder that does not name this store draws one, and `is_sound` is false whenever the text has a warning.

**Tests.** `b952_`, and the last assertion of `b928_`, in `crates/cli/tests/user/backups.rs`.
