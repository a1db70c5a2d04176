# Tests that changed with the operator's tools

Nobody but their author has checked these yet.

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `a_move_that_was_cut_short_at_any_step_...` in `node/src/eras` | A move that is taken up again ends in the same folder | It ends on the same disk, which then has exactly one folder. With no setting the disk has none, and the store has only `eras` | An unfinished copy is now always removed (B643), so its name is not used again. The body is read back as before, and leftovers now fail the test |
| `a_disk_that_is_not_mounted_...`, there too | The error says "mount the disk" | "mount its disk" | Two messages became one (B760) |
| `a_backup_from_before_a_run_that_the_mirror_missed_counts_as_none` in `cli/tests/user/founding.rs` | `signer show` stood for the run | `signer export` and `signer import` do | `show` no longer writes (B630), so it is no run. Both assertions are the same |
| `a_node_does_not_go_back_for_a_snapshot_or_a_body_that_only_failed_to_be_read` in `store/tests/recovery.rs` | A call that fails once fails the load | The load tries again, and must give the last state | A failed read now leads to the older snapshot, by way of a second try (B762). The faults are the same, the lasting ones must still fail, and the store must still not go back |
