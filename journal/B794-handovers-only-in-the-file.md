# B794. The handovers of a later epoch's fork were only in `data/evidence`

**Fixed.** **Found by** an independent test of the fix for [B654](B654-evidence-from-a-later-epoch.md), by a model.

**How it showed.** A follower in epoch 1 halted on a fork of epoch 4. Its `data/evidence` was then deleted, or put back from an older copy. It stayed halted, but served the fork with one handover of four, which `tessel verify` refused.

**Cause.** The store's log has no record for handovers beyond its own epoch.

**Fix.** The store keeps them too, in its file `later-handovers`. A new kind of record in the log would have made the store unreadable to earlier releases.

**Test.** `b794_…` in `node/tests/seats/evidence.rs`.
