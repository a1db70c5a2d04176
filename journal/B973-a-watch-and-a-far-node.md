# B973. One healthy node far away kept a Rust watch behind

**Found by** an independent test of the clients, by a model.

**How it showed.** An address was paid in each block, and the second node was 200 ms away. `tessel watch` fell behind by half a second each second.

**Cause.** The other nodes were asked before each statement, in two or three round trips, and a statement came every 200 ms.

**Fix.** The watch reads on while it asks, as the feed does, and all that came meanwhile shares the next question. It now stays within a second.

**Test.** `b973_…` in `node/tests/api/statements.rs`. Seen to fail without the fix.
