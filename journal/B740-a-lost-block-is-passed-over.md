# B740. A node denied a paid transfer whose block it had lost

**Fixed.** Found by the black box's `any_cut`, and by a model's reading of [B475](B475-not-found-after-a-failed-read.md).

**Seen.** After one failed read a follower said `history_unavailable`, though its status claimed the block before and after. Once the loss was written down it said `not_found`. A later tester, also a model, saw an archive do so until a restart, after its disk of eras was away for a moment. If the file before was really lost, a restart did not help.

**Cause.** The index forgot lost blocks, and only archives knew to say `busy`. Lost bodies were tried again only at a start, and a run of them was judged by its first.

**Fix.** The index keeps them. A search that meets one says `busy`, and so does any fruitless search while a lost block is not indexed. A request that waits goes on waiting, which answers B475's objection. A read is tried twice, and the survey takes back each body that can be read again.

**Left.** A loss of over 4,096 blocks whose files are back at a start is judged by each file's last body.

**Tests.** The two `b740_` tests and `b475_a_transfer_whose_block_cannot_be_read_is_not_called_unknown`, all seen to fail without the fix.
