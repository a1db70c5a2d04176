# B1183. Operators cannot give up a block whose body alone is lost

**Open.** Found by an independent test of the runbook, by a model.

**Seen.** One bit flipped in the only copy of a body since the newest snapshot. After the runbook's last resort, every validator went on catching up for ever. With stores from before that block, the same steps worked in a second.
The same happened if a validator that had joined kept a `data/checkpoint.json` of a lost block, since it handed those certificates to the others. Deleting that file first was enough.

**Cause.** Going back lowers only the applied tip. The later headers and certificates stay, and the node waits for the body that they name.

**Fix.** None was tried. It needs a command that deletes final headers and certificates from packs, and [going back](360-going-back-on-trial.md) has lost blocks twice. The runbook now says to delete such checkpoints, and to put back earlier stores. Without those, only a new chain helps.

**Test.** `known_b1183_` in `crates/store/tests/set_aside.rs`.
