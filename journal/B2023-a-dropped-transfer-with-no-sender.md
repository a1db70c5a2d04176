# B2023. A dropped transfer's look-up lacked its `sender`

**Found by** an independent record of clients' requests, by a model.

**How it showed.** A node that was behind said `catching_up`, and kept the transfer. If that then expired or lost its nonce, its look-up was a 409 with no `sender`.

**Cause.** The API noted the sender only of transfers that it had accepted.

**Fix.** Since [B2008](B2008-judged-by-an-old-state.md), a node keeps nothing that it has refused, so every dropped transfer was accepted.

**Test.** `b173_what_a_node_refuses_…` in `crates/replica/src/mempool/tests.rs`. It fails without the fix.
