# B250. An archive that found a block rotten told the client to ask an archive

**Seen.** On real validators whose logs had been spoiled, a look-up of a paid transfer twice gave 404, while its block came from a peer a moment later.

**Cause.** The search passes over a block that it cannot read. An archive answers `busy` while it lacks a block, but for a transfer that was
sent again, or a failure proof, it asked that only before the search. So the request that found the rot got `history_unavailable`.

**Fix.** It asks again after the search, as a look-up by id does. A node that is no archive still says 404 or `history_unavailable`, neither of which claims that the transfer has failed.

**Test.** `so_is_one_that_finds_the_transfers_block_rotten_as_it_reads_it`, in `crates/node/tests/api`. It failed without the fix.

**Found by** [the test of disks](116-disks-as-an-operator-meets-them.md).
