# B139. A client that read slowly but steadily was cut off

**How it showed.** On real nodes. Readers of the feed's stream at 20 to 60 kB/s were cut off in the middle of a block, after 4 MB, with no `closed`.

**Cause.** The 15 s are those of a blocked write. Linux takes 4 MB from the writer, and wakes it only when a third has gone.

**Fix.** On Linux, accepted sockets keep only 32 kB unsent (`TCP_NOTSENT_LOWAT`). What is on its way is not limited.

**Test.** The one marked B139, in `crates/node/src/api/server.rs`, which failed before.

**Cost.** More wake-ups for a large answer, not measured. TCP still reports a reader's progress only when its own kernel opens the window, so one that takes a few kB a second can be cut off.

**Found by** an independent tester of the API.
