# B817. A stranger can block a join or a rotation

**Fixed in part.** Found by a model that read the journal for faults that were left.

**How it shows.** A leader that sees the order first puts in a join of its own, with the same name or network key. The true order is then refused, so a leaked key stays seated. It takes a deposit, which comes back.

**Cause.** Both must be unique, and only the vote key proves whose it is. See [entry 190](190-deposits-as-transfers.md).

**Fix.** Under version 7 of the rules, an order that names a waiting candidate's network key gets a *variant* of that key: its first multiple, by a power of a hash of the order's vote key, that nobody has.
Only the holder of the secret can use it, and its node finds by itself which one it has. A rotation that keeps its seat's name can then not be blocked.

**Rejected.** A proof of the network key in the order, which changes a format that owners' tools write. Letting two seats share a network key, since released clients refuse such a handover.

**Left.** A join, or a rotation to a new name, can still be blocked by taking that name. Names must be unique and have no owner until they are taken, so the chain cannot tell the copy from the original.
Committing to a name before showing it would help, and was not tried.

**Tests.** `b817_…` in `crates/protocol/tests/seats.rs` and `crates/network/tests/udp.rs`, and `known_b817_…` in the first.
