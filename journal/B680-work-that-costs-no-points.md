# B680. One client takes the API's threads for almost no points

**Fixed.** Found by an independent test of the transfer's path under stress, by a model.

**How it showed.** While another address kept asking for `/v1/waits`, a payer got 252 of 36,000 receipts in 13.5 s. Beside empty batches that were padded with spaces, it got under 4,000.

**Cause.** That route sorts through 10,000 entries for one point. A batch pays for its length only if it is refused, and a stream's chunks are each rounded down. The threads are shared among connections, and not among clients.

**Fix.** Prices will always miss something, so the threads are now shared among clients. A connection works only while it holds one of its client's turns, and a client has turns for half of the threads (`api/turns.rs`).
Every byte of a body is charged as it is read, without rounding, and a transfer's own price covers 500 of them in a batch. Long heads, the pages' files, `/metrics` and the work of `/v1/waits` are charged too.

**Cost.** With the default of two threads, one client can use only one. Each step of a connection passes through the scheduler once more.

**Tests.** `b680_…` in `crates/node/src/api/turns.rs` and in `crates/node/tests/api/limits.rs`.
