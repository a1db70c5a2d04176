# B1068. Two checks of the black box blame nodes that are right

**Open.** Found by an independent check of the promises, by a model, in [run 17](109-the-promises-run-by-run.md).

- `a_hole_hides_no_payment` allows only `history_unavailable` and `catching_up` before a checkpoint. A node now says `busy` there, as the manual has it, so the story `checkpoints` fails.
- `reboots_lose_nothing_shown` keeps a power cut's floor after the story has damaged that store, so `store_soak` can fail.

**Fix.** None yet. Each needs a replacement that is as strict, and a second reader.

**Test.** Only `blackbox/run checkpoints` shows it.
