# B676. A store that was behind a handover was reported as a missing signing record

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** In a stall, validators with stores from backups advised `signer init`. Their records were whole, and what they needed was a later store.

**Cause.** A record of a later epoch has no marks in the store's, and the status took no marks for no record.

**Fix.** Such a validator says that its store is behind, and that its record must not be deleted.

**Test.** `b676_` in `crates/replica/tests/cluster/handovers.rs`.
