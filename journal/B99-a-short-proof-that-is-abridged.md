# B99. A node gave a receipt with no descendants, which did not verify

**How it showed.** In the story `unfinalized` at f94cb17, after a stretch of 86 blocks without finality, two nodes answered 200 with receipts that lacked the headers up to their certificate. Clients refused them.

**Cause.** [B89](B89-a-stretch-read-backwards.md)'s fix. A stretch's end was remembered only from the first height that was asked for, and any lower one was then abridged, however short the stretch.

**Fix.** The remembered end is lengthened to the height that is asked for, up to the most that a proof may have.

**Test.** `a_stretch_is_searched_once_in_whichever_order_its_blocks_are_asked_for` now counts each proof's descendants, and allows 40 for 8, since a stretch within 16 blocks is not remembered.

**Cost.** None.

**Attacked.** An independent tester ran four real validators through ten stretches, of about 18 to 2,200 blocks, and restarted three. Those were asked for 2,090 blocks, downwards and at random.
Each proof was whole up to 2,048 descendants and abridged beyond, and the 63 that were given to `tessel verify` passed.

**Found by** the check of the promises.
