# B680. One client takes the API's threads for almost no points

**Open.** Found by an independent test of the transfer's path under stress, by a model.

**How it showed.** While another address kept asking for `/v1/waits`, a payer got 252 of 36,000 receipts in 13.5 s. Beside empty batches that were padded with spaces, it got under 4,000.

**Cause.** That route sorts through 10,000 entries for one point. A batch pays for its length only if it is refused, and a stream's chunks are each rounded down. The threads are shared among connections, and not among clients.

**Idea, not tried.** Charge each connection for its processor time, as readers of old blocks are.

**Test.** `known_b680` in `crates/node/tests/api/limits.rs`, for the batches.
