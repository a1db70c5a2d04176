# B941. A steady reader of under 8 kB a second is cut off

**Fixed in part.** A client posted 1,000 transfers, and read 7 kB of the answer each second. It was reset after 242 kB of 2.5 MB. All were paid. A page of the feed is cut likewise. So were forty streams from one address, which wrote for 40 s before they read, and so filled the buffers.

**Cause.** The client's kernel reopens its window only after about 110 kB, so the node sees no progress for 15 s. Before [B681](B681-stalled-readers.md) the node's kernel held up to 3 MB for it, which hid this for short answers.

**Fix.** After those 15 s the node hands the rest of an answer to its kernel, up to 4 MB, as it did before B681. Those bytes count against the client's buffers. A connection that is closing waits four minutes for a sign of progress.

**Left.** A stream of the feed has no rest, and such a reader of it is still cut off, and resumes at its cursor. No node can do better: it gets the very same packets from a client that reads nothing, which it has promised to cut off.
Streams that write for so long that their unread receipts fill the buffers meet that limit, as they must.

**Test.** `b941_…` in `crates/node/src/api/socket.rs`, which shows both.

**Found by** an independent test of the API's limits, by a model.
