# Tests of the search for bodies

| Test | Change | Why |
|---|---|---|
| `known_b957_...` in the store's `bad_sectors.rs` | Replaced by the `b957_` tests in `set_aside.rs` | The bug is mended. They run a search, as a node does |
| The `b930_` tests in the store's `search.rs` | They give the search the heights that are sought, in place of the tip | Its interface changed. No assertion did |
| `b930_an_archive_that_has_the_last_copies_...` in the node's `last_copies.rs` | The validator prunes before its log is folded, and not after | Its pruned bodies stayed in a file of its era, where it would now find them. The archive would then not have the last copies |
