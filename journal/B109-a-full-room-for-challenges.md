# B109. Clients at 1,056 addresses could keep every follower of a node from starting

**How it showed.** Clients at 32 addresses handed in 32 [challenges](B19-a-follower-in-the-past.md) each, and 1,024 more handed in one. A follower that asked after them found no room, in every batch.
The documents said that this took over 2,048 addresses.

**Cause.** The room went to whoever asked first, and half of it to any client's further challenges. It empties at a steady pace, so a flood can always be first.

**Fix.** Each client's first challenge comes before any client's second, whenever it is handed in. Among too many firsts the lot decides, and each batch has new lots.

**Test.** `a_crowd_that_always_asks_first_keeps_no_follower_out`, in the node's `challenges`.

**Left.** Clients at *n* addresses that all ask in every quarter of a slot leave a follower a chance of 2,048 in *n* each time. That costs time, and no answer is wrong.

**Attacked.** An independent tester flooded a real node with challenges from 1,056 and from 1,900 addresses, of which 32 asked 32 times as often. Its follower answered within 2.2 s of each of 10 starts, as with no flood.
Over 2,048 addresses were not tried.

**Found by** an independent attack on the challenges.
