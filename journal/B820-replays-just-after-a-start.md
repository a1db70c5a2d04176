# B820. Recorded datagrams are taken once more just after a restart

**Open.** Found by a model, in mending [B49](B49-replays-after-a-restart.md).

**How it shows.** Until a peer has answered the node's probe, its old datagrams are taken once each. No harm is known, since any message may come twice.

**Cause.** The window of sequence numbers is only in memory.

**Rejected.** Taking nothing before the answer, which would lose every peer's first messages at each start.

**Test.** `known_b820` in `crates/network/tests/intake.rs`.
