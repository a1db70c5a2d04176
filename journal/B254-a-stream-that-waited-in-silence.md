# B254. A feed's stream waited in silence for an old block

**How it showed.** `far_behind`, seed 485184, at af2bef64. A validator had come back by a state, and its links then took 1.9 s. A client that streamed its feed from height 5 got only heartbeats for 26 s, while the node's status said 428 (P55).

**Cause.** A node now fetches the blocks that it lacks, at 21 kB for each round trip. A page said `busy` meanwhile, but a stream only waited. Before the keepers it had ended with `history_unavailable`, and its client had gone elsewhere.

**Fix.** The stream ends with `closed` and `busy`, after 5 s at most. The fetch goes on, so a client that comes back gets the block. Larger requests would make the wait shorter, and were not tried.

**Test.** `b254_…` in `node/tests/api/history.rs`, which timed out without the fix.
