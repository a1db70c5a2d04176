# B747. One flipped bit in the registry of seats stopped a chain of one validator

**Fixed.** Found by a test of the operator's tools, by a model.

**Seen.** The node said `running`, made no block, and logged no reason.

**Cause.** A registry had one copy, and could come back only from a peer.

**Fix.** Each is written twice, which costs two more syncs for a block that changes it. A start writes the tip's again if only one copy is sound, as in an older store.

If neither is sound, the start carries out the operations again, from the last block whose registry it has, or from the genesis. If a body is lost too, it asks its peers or upstreams. With nobody to ask it ends with an error that names the registry.

**Tests.** The two `b747_` tests of the store, and `b747_a_chain_goes_on_though_every_node_has_lost_every_registry`.
