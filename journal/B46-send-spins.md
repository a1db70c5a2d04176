# B46. `tessel send` could spin for ever

**Seen.** A second `tessel send --nonce 0 --valid-for 4294967295` never ended, whatever its `--timeout`.

**Cause.** It raised the last valid slot until the transfer was one that nobody had claimed, and the sum saturated.

**Fix.** With no later slot left, it tries earlier ones.

**Test.** `send_ends_when_it_is_run_again_with_the_longest_validity`, in `crates/cli/tests/user`. It cost nothing.

**Attacked.** An independent attack ran the two commands on real nodes. The old program hung, and the new one ended in 0.1 s with a failure proof. With the fix taken out, the test fails.

**Found by** the audit of the clients, at 1f00fe2.
