# B855. `never_restored` vouched for a record that was made or imported

**How it showed.** An operator who never restores disks had set `never_restored`. After a wipe, `tessel signer init --accept-risk` or the import of an old history made the validator a witness, and the chain forked.

**Cause.** The setting vouched for whatever record a start found.

**Fix.** Both commands refuse while it is set, and say to take it out until the validator is sure.

**Test.** The command line's `vouching`.

**Found by** an independent attack on the rule, by a model.
