# B941. A steady reader of under 8 kB a second is cut off

**Open.** A client posted 1,000 transfers, and read 7 kB of the answer each second. It was reset after 242 kB of 2.5 MB. All were paid. A page of the feed is cut likewise. So were forty streams from one address, which wrote for 40 s before they read, and so filled the buffers.

**Cause.** The client's kernel reopens its window only after about 110 kB, so the node sees no progress for 15 s. Before [B681](B681-stalled-readers.md) the node's kernel held up to 3 MB for it, which hid this for short answers.

No fix has been tried. The node could wait longer while its buffers have room.

**Found by** an independent test of the API's limits, by a model.
