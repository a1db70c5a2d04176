# B788. A Rust feed whose cursor was at a closing block took a fork for a false proof

**Found by** an independent test of the clients on a forked chain, by a model.

**How it showed.** It recorded nothing, and credited 44 more blocks at its first node.

**Cause.** Such a cursor holds no certificate, so it was taken for one that may just be wrong.

**Fix.** A cursor at an origin counts as final. A block under another origin of the same number shows a fork in the epoch before.

**Test.** `b788_…` in `client/tests/handovers.rs`.
