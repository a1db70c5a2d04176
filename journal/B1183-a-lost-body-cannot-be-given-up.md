# B1183. Operators could not give up a block whose body alone is lost

**Fixed.** Found by an independent test of the runbook, by a model.

**Seen.** One bit flipped in the only copy of a body since the newest snapshot. After the runbook's last resort, every validator went on catching up for ever. With stores from before that block, the same steps worked in a second.
The same happened if a validator that had joined kept a `data/checkpoint.json` of a lost block, since it handed those certificates to the others. Deleting that file first was enough.

**Cause.** Going back lowers only the applied tip. The later headers and certificates stay, and the node waits for the body that they name.

**Fix.** `tessel history rewind` writes a new store that ends at a given height, and only reads the old one. [Going back in place](360-going-back-on-trial.md) had lost blocks twice. This needs no new code in the store: the new one is filled by the steps of a node that takes a peer's state, and each body is checked against its header. The folder gets its name only when it is whole.

A last block that was final only through a descendant has no certificate that says so. It is stored as justified, so the chain builds on it and finalizes it again.

**Tried.** Four real validators in their third epoch, two with their eras on another disk, had one body spoilt in every store. All stood at height 54 of 58. Ten seconds after the runbook's steps they were at height 80. An earlier payment had its receipt, and the lost nonce could be used again. A second run forced the last two blocks to be stored as not yet final, with the same result. No test covers that case.

**Limits.** It goes back no further than the newest snapshot, and needs every header from the genesis on. Certificates of abandoned blocks stay only in the old store. It opens the old store as a start does, and adds nothing to it, so it is no remedy for [B768](B768-a-bad-sector-in-the-log.md) or [B774](B774-a-newcomer-without-upstreams.md).

**Tests.** `b1183_` in the command line's `stalls`. The one in `crates/store/tests/set_aside.rs` shows that a store gives up nothing by itself.
