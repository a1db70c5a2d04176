# B1080. A node that started from a checkpoint answered 410 for blocks that it was about to fetch

**Fixed.** Found by an independent test of the core, by a model.

**Seen.** Until its older headers had come, a validator said `history_unavailable` for old blocks and receipts, though all its peers had them.

**Cause.** It took a missing header for one that is coming only if a lost pack had held it, and not if it was before the checkpoint.

**Fix.** Both get `busy`.

**Test.** `b1080_` in `crates/replica/tests/sync/checkpoint.rs`.
