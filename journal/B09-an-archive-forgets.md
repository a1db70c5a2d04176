# B9. An archive with a new `config.toml` pruned its history

**Seen.** An archive's store, started with the config of a new `init`, lost its oldest receipts within four seconds. The guide led there: it did not have
`config.toml` backed up, and a move carried neither the config nor the store.

**Cause.** Only the config said that a store was an archive's, and `init` always wrote `archive = false`.

**Fix.** An archive's first start leaves the file `archive` in the store's folder, where every copy has it and no wrong bit can undo it. Such a store keeps every body
under any config, with a warning, until the config says `prune_archive = true`. Refusing to start would have been as safe, but keeps a validator down for nothing.
`init` has `--archive`. The guide's backup and move now carry the config and the store, and keep the older copy until the newer is known to hold as much.

**Test.** `an_archives_store_is_pruned_only_when_its_operator_says_so`, in `crates/cli/tests/user/files.rs`. It takes the place of the reproducer, which needed a day of blocks.

**Cost.** An operator who only sets `archive = false` sees the disk go on filling. A copy that was made before this change has no mark until it has run once as an archive.

**Attacked.** An independent attack read every path that opens a store, and the guide's steps for backing up, restoring and moving. On real nodes it turned a pruning follower into an archive, and killed it as it filled. It found no way to lose the mark.

**Found by** the audit of earlier suspicions, at 1f00fe2.
