# B2201. Seats behind remote signers believed a clock that had jumped

**Found by** an independent test of the core with wrong clocks, by a model.

**How it showed.** All clocks jumped a day ahead for 12 s, and three of four nodes were restarted meanwhile. With remote signers the chain went a day ahead for good, and a transfer that was valid for an hour expired. With local keys nothing happened.

**Cause.** A node doubted its clock only while it validated. A standby does not, and every node of a remote signer starts as one. So it dropped both the jump and the note that its last run had left.

**Fix.** Every node that has a key reckons the time: a standby, a candidate, and a member that is following to catch up.

**Test.** `b2201_…` in `crates/replica/tests/sync/standby.rs`. It fails without the fix.
