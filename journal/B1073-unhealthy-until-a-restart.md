# B1073. A node stayed unhealthy after its damage had gone

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** A client asked for an old block while its pack could not be read. `/health` and `/ready` then gave 500 until a restart, though the disk was sound again. So a load balancer sent the node no client.

**Cause.** The API kept a flag that nothing cleared. It also stayed set after the node had fetched lost headers or a wrong body again.

**Fix.** The store says whether it knows of such damage, and every four seconds it opens anew each pack that has failed. The flag ends with the damage. Any other read that fails, as of a snapshot or of a block that is not final, counts for 15 s. Other data that is wrong still counts until a restart.

Dropping a pack from the cache at its first failure was rejected. A validator reads the oldest header in every slot, and would have stopped where the cache carries it through.

**Tests.** The `b1073_` tests in `crates/node/tests/api/history.rs` and `crates/store/tests/search.rs`.
