# B1156. Repeating a move set a live signing record aside

**Found by** an independent test of the runbook, by a model.

**How it showed.** A lone validator was moved, and ran for a second. Its operator stopped it, rebooted the new machine, and ran the same commands again. They all succeeded. The validator signed those rounds again, and it and its archive halted on a fork.

**Cause.** The step that sets an earlier try aside took the signing record too. The old machine's export was then the only history.

**Fix.** That step leaves the record in place. An import only raises its marks, so the validator says that its store is behind, and waits. The later store is in the folder that was set aside.

**Test.** `the_guides_move_…` in the command line's `founding` runs the runbook's own commands, and the finder's script with that step holds.
