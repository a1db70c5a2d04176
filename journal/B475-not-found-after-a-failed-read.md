# B475: a look-up says `not_found` when its block cannot be read

Fixed. It broke P53, and the story meets it only by chance.

In `any_cut`, with seed 301240 at ae0ab061, a follower's file system was shut down while a client looked up a transfer that block 146 had paid.
The read failed with an input/output error. The node logged that it would fetch the block again, and a millisecond later answered 404 `not_found`. It answered nothing more in that life.
Its status said that it held that block, both before and after the restart.

The store gives up a final body that it cannot read. The API's search then gets `history_unavailable` for the one height that the index named, and passes over it, because the index holds only the start of each id.
So "the block that probably holds it is unreadable" becomes "no block that I keep holds it".

No money is at risk for a client that follows the answer, which says that the transfer may still have been paid.

**Fix.** The search says `history_unavailable` when a named height could not be read and no other holds the transfer. An archive says `busy` while it fetches the block, as it did before.
We did not make every search fail while any block is lost, since one rotten block would then end each wait for a transfer that is on its way.
So once the index has dropped the block, as after a restart, it counts as not kept until it is fetched, and `history_start` says so.

**Elsewhere.** We read each place where the API drops an error or says `not_found`, and found no second case. A resent transfer, a failure proof, a statement and a block
already took a missing body for "cannot tell". A page of the feed ends before a block that it cannot read, and the next page gives the error.

**Test.** `b475_a_transfer_whose_block_cannot_be_read_is_not_called_unknown`, seen to fail without the fix.
