# B681. Stalled readers hold the kernel's memory outside every limit

**Open.** Found by an independent test of the transfer's path under stress, by a model.

**How it showed.** One client opened 200 streams of the feed and read nothing. After 30 s their sockets held 551 MB, while `tessel_api_buffer_bytes` was under 2 kB.

**Cause.** A socket's buffer may grow to 4 MB, and bytes stop counting against their client once the kernel has them.

**Idea, not tried.** Keep the buffer small on every route but the stream of transfers, whose client may rightly leave a megabyte unread (B153).

**Test.** `known_b681` in `crates/node/src/api/socket.rs`.
