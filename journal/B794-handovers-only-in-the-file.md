# B794. The handovers of a later epoch's fork are only in `data/evidence`

**Open.** **Found by** an independent test of the fix for [B654](B654-evidence-from-a-later-epoch.md), by a model.

**How it showed.** A follower in epoch 1 halted on a fork of epoch 4. Its `data/evidence` was then deleted, or put back from an older copy. It stayed halted, but served the fork with one handover of four, which `tessel verify` refused.

**Cause.** The store's log has no record for handovers beyond its own epoch.

**What to do.** No signature is lost. Add the handovers from any node that reached that epoch. A fix needs a new kind of record in the log, and was not tried.

**Test.** `known_b794_…` in `node/tests/seats/evidence.rs`.
