# B888. With a hung node and an unpaid address, a watch fell ever further behind

**How it showed.** It printed 16 of 449 deposits in 90 s.

**Cause.** The fix of B885 waited a slot for the hung node before each statement.

**Fix.** A node that let an inquiry pass is asked again only in the periodic ones. Until then its word is missed, as in [B780](B780-a-slow-nodes-proof.md).

**Test.** `b888_…` in `node/tests/api/statements.rs`. Seen to fail without the fix.

**Found by** an independent test of the clients, by a model.
