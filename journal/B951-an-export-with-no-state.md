# B951. With no state, an export called sound bodies damaged

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** A store that had pruned its first era got a flipped bit in its snapshots. `history export` left out every block that paid a wallet opened after the genesis.

**Cause.** It fell back on the state of the genesis, and took a block that this could not check for damaged.

**Fix.** Such a body is checked against its header's hash, which needs no state, and its nonces against the store's checksum. An import checks both in full.

**Test.** `b951_` in `crates/cli/tests/user/backups.rs`.
