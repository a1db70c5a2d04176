# B626. Commands overran `--timeout`

**Found by** an independent test of the command line, by a model.

**How it showed.** With `--timeout 3` at a paused node, `send` and `balance` took 30 s.

**Cause.** Each call gave its first answer 30 s whatever the deadline, and asking for the genesis had no deadline.

**Fix.** All calls with one deadline share 4 s beyond it, which `--timeout 0` needs to submit at all. The timeout covers the genesis.

**Test.** `b626_…` in `client/tests/liars.rs` and `cli/tests/user/questions.rs`.
