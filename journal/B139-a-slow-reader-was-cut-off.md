# B139. A client that read slowly but steadily was cut off

**How it showed.** On real nodes. Readers of the feed's stream at 20 to 60 kB/s were cut off in the middle of a block, after 4 MB, with no `closed`.

**Cause.** The 15 s are those of a blocked write. Linux takes 4 MB from the writer, and wakes it only when a third has gone.

**Fix.** A blocked write is tried again every second, without being woken. The kernel accepts it as soon as the client has made any room (`api/socket.rs`).
The first fix kept only 32 kB unsent in the kernel (`TCP_NOTSENT_LOWAT`). That caused [B153](B153-a-client-that-reads-last-was-cut-off.md), and is undone.

**Test.** The one marked B139, in `crates/node/src/api/socket.rs`, which fails without the second try.

**Cost.** A timer, and a system call a second, for each blocked connection. TCP still reports a reader's progress only when its own kernel opens the window, so one that takes a few kB a second can be cut off.

**Attacked.** An independent tester's four slow readers stayed connected. The first fix caused [B153](B153-a-client-that-reads-last-was-cut-off.md).

**Found by** an independent tester of the API.
