# B747. One flipped bit in the registry of seats stopped a chain of one validator

**In part.** Found by a test of the operator's tools, by a model.

**Seen.** The node said `running`, made no block, and logged no reason.

**Cause.** A registry had one copy, and could come back only from a peer.

**Fix.** Each is written twice, which costs two more syncs for a block that changes it. A start writes the tip's again if only one copy is sound, as in an older store, and warns if none is.

**Left.** If both copies are lost and there is no peer, it is not worked out again from the bodies, and the node still says `running`. `known_b747` shows that.

**Tests.** `b747_a_registry_outlasts_a_flipped_bit_in_each_of_its_files_in_turn`, seen to fail without the fix.
