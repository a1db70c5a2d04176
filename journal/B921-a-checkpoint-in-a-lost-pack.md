# B921. A node whose checkpoint was in a lost pack claimed a fork

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** In three runs of three it said that its store was of another branch than its checkpoint, served nothing, and stayed at the next handover.

**Cause.** A start took a missing header for a checkpoint that was not reached, unless it was in the hole at the bottom of the chain. The fix for [B252](B252-a-deleted-pack.md) had added other holes.

**Fix.** Any hole counts. The checkpoint's certificates are still compared with those that fill it.

**Test.** `b921_a_node_whose_checkpoint_was_in_a_lost_pack_claims_no_fork`.
