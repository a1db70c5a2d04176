# B820. Recorded datagrams are taken once more just after a restart

**Open.** Found by a model, in mending [B49](B49-replays-after-a-restart.md).

**How it shows.** Until a peer has answered the node's probe, its old datagrams are taken once each. No harm is known, since any message may come twice.

**Cause.** The window of sequence numbers is only in memory.

**Rejected.** Taking nothing before the answer, which would lose every peer's first messages at each start.
Until a peer has heard of the restart, it seals just what it would have sealed before, so only a record on disk or the clocks could tell a live datagram from a replay. A disk may come back old, and safety assumes nothing of clocks.
So every fix costs a round trip, which is up to 4 s of promise 5, where [B79](B79-a-quick-reboot-on-slow-links.md) already leaves none. That was reasoned, and not measured.

**Test.** `known_b820` in `crates/network/tests/intake.rs`.
