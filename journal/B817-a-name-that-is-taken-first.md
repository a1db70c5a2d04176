# B817. A stranger can block a join or a rotation

**Open.** Found by a model that read the journal for faults that were left.

**How it shows.** A leader that sees the order first puts in a join of its own, with the same name or network key. The true order is then refused, so a leaked key stays seated. It takes a deposit, which comes back.

**Cause.** Both must be unique, and only the vote key proves whose it is. See [entry 190](190-deposits-as-transfers.md). No fix was tried.

**Test.** `known_b817` in `crates/protocol/tests/seats.rs`.
