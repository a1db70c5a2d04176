# B681. Stalled readers hold the kernel's memory outside every limit

**Fixed.** Found by an independent test of the transfer's path under stress, by a model.

**How it showed.** One client opened 200 streams of the feed and read nothing. After 30 s their sockets held 551 MB, while `tessel_api_buffer_bytes` was under 2 kB.

**Cause.** A socket's buffer may grow to 4 MB, and bytes stop counting against their client once the kernel has them.

**Fix.** The kernel takes no more for a socket once 16 kB are unsent (`TCP_NOTSENT_LOWAT`), so the rest of an answer stays in the node, where it counts. A client of the stream of transfers may rightly read late ([B153](B153-a-client-that-reads-last-was-cut-off.md)).
It can still leave 4 MB in the kernel, and those bytes count against `buffer_megabytes`.

The kernel would also keep a closed socket's bytes for minutes. So a connection stays open, and counted, until all is sent, and one that is cut off is reset.

**Cost.** One more system call for each write to a stream of transfers. It needs `unsafe`, since no library wraps it.

**Tests.** The two `b681_…` in `crates/node/src/api/socket.rs`.
