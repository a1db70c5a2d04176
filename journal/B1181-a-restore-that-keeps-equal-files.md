# B1181. A store that was restored over itself, file by file, was not synced

**Fixed.** Found by a model that read [B1075](B1075-a-copied-store-was-not-synced.md)'s fix.

**Cause.** `rsync -a` passes over files that are equal, and so over the one that stamps the store. The start then took the store for synced, and a power cut soon after could have cost the restored files.

**Fix.** A start also syncs the store if a segment of the log was changed later than it was written, as one is whose time a copy has set.

The stamp is also written while a slow disk of eras is still being synced. That was left, since the node runs meanwhile in any case, and a second start would wait no longer than the first.

**Test.** `b1181_` in `crates/cli/tests/user/backups.rs`, which copies with `cp -p`. It was not tried with `rsync` or with a power cut.
