# B922. `history list` passed backups from which a node did not come back

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** It called a backup sound that lacked its registries, or whose list of imports was damaged. That list stopped every start, and the advice to delete it let the node prune those eras. `history export` did not warn of a store that was cut short.

**Cause.** It read only headers, bodies and the state.

**Fix.** It also reads the registry, that list, `evidence` and `confirmed`, and the export warns too. A node whose list is damaged keeps all that it holds.

**Test.** `b922_` in `crates/cli/tests/user/backups.rs`.
