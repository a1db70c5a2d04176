# B1068. Two checks of the black box blame nodes that are right

**Fixed.** Found by an independent check of the promises, by a model, in [run 17](109-the-promises-run-by-run.md).

- `a_hole_hides_no_payment` allowed only `history_unavailable` and `catching_up` before a checkpoint. A node now says `busy` there, as the manual has it, so the story `checkpoints` failed.
- `reboots_lose_nothing_shown` kept a power cut's floor after the story had damaged that store, so `store_soak` could fail.

**Cause.** The fix of B1080 changed an answer, and `checkpoints` is not in CI. The second check was older than any story that spoils a store after a power cut.

**Fix.** Each allows just that answer, and only for a bounded time. [The changed tests](changed-tests/two-stale-checks.md) have the rules.

**Test.** `test_b1068_` in `blackbox/checks/tests.py`, beside tests of each breach that the checks must still catch. `blackbox/run checkpoints` plays it on real nodes.
