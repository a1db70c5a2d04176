# Tests that changed with the journal of payments

Nobody but their author has checked these yet. All are in `crates/cli/tests/user`, unless their line says otherwise.

| Test | Before | Now | Why it is as strict |
|---|---|---|---|
| `b605_…` | After one command with `--reconciled` at a pruned node, the next paid without it | The next needs it too | The old line required the write-off that was B715. `b715_…` requires the refusal |
| `b625_…`, and the old journal of `b700_…` | To look like an earlier release's, the first lost `accounted/` | Both lose `spent/` | That folder took the other's place. The assertions are the same |
