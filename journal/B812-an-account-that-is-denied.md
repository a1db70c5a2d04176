# B812. A lying node can deny an account in a statement

**Open.** Found by a model that read the journal for faults that were left.

**How it shows.** If the only node that is asked says that an address was never paid, its statement is empty, and `tessel history` only warns. Any node can also leave out an incoming transfer of 0.

**Cause.** Accounts are ordered by number, so nothing proves that an address is absent. A statement is checked by its balances, which a transfer of 0 does not change. See [entry 150](150-a-statement-that-adds-up.md).

**Idea, not tried.** A proof of absence needs a second tree, and so a new format.

**Test.** `known_b812` in `crates/node/tests/api/statements.rs`.
