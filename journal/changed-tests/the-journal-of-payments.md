# Tests that changed with the journal of payments

[A second reader](third-reading.md) checked those up to bb79dd1a. All are in `crates/cli/tests/user`, unless their line says otherwise.

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `b605_…` | After one command with `--reconciled` at a pruned node, the next paid without it | The next needs it too | The old line required the write-off that was B715. `b715_…` requires the refusal |
| `b625_…`, and the old journal of `b700_…` | To look like an earlier release's, the first lost `accounted/` | Both lose `spent/` | That folder took the other's place. The assertions are the same |
| `b610_…` | Four cut files were refused as "shorter". A file that ended in the tag `8` was taken | They are refused with "has no end". That file has a line break | It is also a file with the tag `8123`, cut short (B832). The tester's script for B610 has such files among its controls, and they need the line break too |
| `b702_…` | `$B,20,7` under `address,balance,room` was taken | The 7 is in quotes, and such a row without them must be refused | It may be 20,7 (B719) |
| `b178_a_repeated_send_…` | After `--again`, no try was open | The interrupted command is first repeated, and must say `earlier`. Then the same is required | The old line required B862. The count of payments is the same, after one more command |
