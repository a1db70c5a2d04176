# B670. A validator that started from a checkpoint took every honest peer for a liar

**Found by** two independent tests, of clients' records and of epochs, each by a model.

**How it showed.** A validator lost its store, kept its signing record, and started from a checkpoint of a later epoch. It distrusted all its peers at once, stayed at height 0, and did so again at every restart.

**Cause.** The headers before a checkpoint come under the present epoch's tag, and carry certificates of earlier epochs. The record's marks are blank in the new epoch, so it denied the validator's own old votes in them.
Such a vote is checked in the present epoch, where its signature fails, and the sender was blamed.

**Fix.** `Signer::denies` says nothing of a round up to the origin's. It is mended there, and not at the caller, so that messages, the store and evidence are all judged alike. A false certificate of an old round is still caught when its header is checked in its own epoch.

**Test.** `b670_` in `crates/replica/tests/cluster/handovers.rs`.
