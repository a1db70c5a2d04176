# B475: a look-up says `not_found` when its block cannot be read

Open. It breaks P53. No test reproduces it yet, and the story meets it only by chance.

In `any_cut`, with seed 301240 at ae0ab061, a follower's file system was shut down while a client looked up a transfer that block 146 had paid.
The read failed with an input/output error. The node logged that it would fetch the block again, and a millisecond later answered 404 `not_found`. It answered nothing more in that life.
Its status said that it held that block, both before and after the restart.

The store gives up a final body that it cannot read. The API's search then gets `history_unavailable` for the one height that the index named, and passes over it, because the index holds only the start of each id.
So "the block that probably holds it is unreadable" becomes "no block that I keep holds it". This is read from the log and from `crates/node/src/api/history.rs`, and was not tried.

No money is at risk for a client that follows the answer, which says that the transfer may still have been paid. The likely fix is to answer `history_unavailable` when a named height could not be searched and no other holds the transfer.
