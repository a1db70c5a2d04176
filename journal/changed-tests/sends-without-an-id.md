# Tests that changed when `send` stopped guessing

[Entry 415](../415-a-send-that-does-not-guess.md) has the new rule. These are in `crates/cli/tests/user`, unless a path is given. [A second reader](fourth-reading.md) has checked them.

| Test | Change | Why |
|---|---|---|
| `known_b705_…` | Is turned round, with a second test for a race over the nonce | The bug is mended |
| `b178_a_repeated_send…`, `b863_…`, `b609_…`, both `b862_…` and `b1091_…` | Where the repeat exited 0 with the old receipt, it must now exit 1, and the look-up that it advises must give that receipt. The counts of payments are the same | That exit 0 was the bug |
| `b601_…` and `b870_a_command_with_again…` | With no id, the hurry must be refused until the first command is stopped. With an id nothing has changed, and the counts are the same | Both commands showed one receipt, though they might be two orders |
| `b865_a_repeat_that_waits…` | The hurry beside a waiting repeat must be refused. The second half now ends the payment by a look-up during the wait, and the repeat must pay nothing | No other `send` can finish a waiting command's payment any more |
| `known_b872_…` | Is an ordinary test, and expects other words | It is now the rule for every payment with no id |
| `browse` in `crates/node/tests/outside.rs` | Looks for other words to tell that the script failed | The notice was reworded |
| `liar` in `crates/node/tests/api/statements.rs` | Sends `not_found` with a 404 | As a node does |
