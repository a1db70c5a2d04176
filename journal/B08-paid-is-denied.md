# B8. One wrong bit made a node say `nonce_used` of a transfer that it had paid

**How it showed.** A bit lowered one batch's number in the journal. The node started, and refused a paid transfer as `nonce_used` (`blackbox/disk/paid_is_denied.py`). A bit in a list of tables did the same.

**Cause.** fjall's checksum leaves out the number, so the batch was passed over as flushed. Nor does it check its lists. `History::fate` then took absence from the index for proof.

**Fix.** Both ends.

- The index has a second entry for each transfer, by sender and nonce. `nonce_used` is said only when that leads to a final block that holds another transfer with them. If neither is found, the answer is `history_unavailable`.
- Each batch carries its own number under the checksum, and that of the last write to each tree. So a wrong number, a missing batch and a missing sealed journal are noticed. Each list is held to its checksum.

The other denials were read for the same fault. `expired` and failure proofs rest on a state or a block that is checked against its header, and a 404 claims nothing. The feed took a missing body for a pruned one, and now calls it damage.

**Tests.** `a_paid_transfer_that_the_index_has_lost_is_not_said_to_have_failed`, in the node's `api`. In the store's `recovery`: the two `a_wrong_bit_in_...`, and `writes_that_are_missing_...`.

**Cost.** The index has twice the entries. In one run of the store's `peak` benchmark, with 256 blocks of 12,000 transfers, applying a block took a median of 39 ms, for 24. A block took 110 ms of CPU, for 61,
and 4.2 MB of writes, for 3.0. The store ended at 444 MB with its journal, for 357. That includes B7's sync. Blocks that an earlier release applied lack the new ones, so for a rival in those the answer is `history_unavailable`. A failure proof that names the rival is still given.

**Attacked.** An independent attack found no way to a false `nonce_used`. The new index could be crowded, which is [B68](B68-a-crowded-key-in-the-index.md).
fjall is now held to one exact version, since its files are read. So is lsm-tree, whose format the lists have.
The store's version stays 3 because each release can run on the other's store, and a new number would make every archive fetch its history again.

**Found by** the audit of the disk, at 1f00fe2.
