# B3. A peer that had lost its store misled a validator with an empty disk

**How it showed.** A peer signed two runs of skips, had its store moved aside, and caught up only to its last vote. Its answer counted, so a validator with an empty disk rejoined too low and signed a conflict.

**Cause.** An answer counts if the store is not behind the record, and skip votes left nothing in the record.

**Fix.** The record notes a skip vote that is 8 rounds or more past its target mark. The marks already speak for a nearer one. A validator whose certificates are behind either answers as
if it had no record, and says why it waits. An export carries the round. The test is `a_peer_that_has_its_record_and_has_lost_its_skip_certificates`.

**Cost.** One sync for such a skip vote, and none on a healthy chain. A history from another program has no such round.

**Attacked.** An independent attack read the note, its export, and `has_store` for a kill or a power cut that would leave the note ahead of the store, and found no fault.
It did not stage the case on real processes.

**Found by** the audit of old disks, at 1f00fe2.
