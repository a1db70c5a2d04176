# B185. A block's hash rested on parity bytes that nobody promised to keep

**How it showed.** It had not yet. An update of the erasure code's library, or a change to the size of a datagram, could have made a node refuse every large block of its chain, with all tests passing.

**Cause.** A body's root covers its parity shards. The library promises the same bytes across versions only for shards of a multiple of 64 bytes, and ours were multiples of 2. Any 3.x was allowed, and no vector was large enough to reach it.

**Fix.** The library is pinned exactly, and [vectors](../docs/vectors-bodies.json) hold the parity and roots of twelve sizes under each version of the rules. Those of version 3 were made with the layout of bc055182.
The shards' size is now a constant of the format. [Version 4](110-version-4.md) uses multiples of 64, and [formats.md](../docs/protocol/formats.md#bodies) specifies both. The build fails if a shard outgrows a datagram, or the largest body outgrows the code's field, which it would at 28 MB.

**Test.** `network/tests/vectors.rs`. It fails if the room for a shard changes by two bytes. It was not tried against another version of the library.

**Found by** reading the library's documents.
