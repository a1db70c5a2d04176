# B89. A stretch without finality that was read backwards was searched again for each block

**How it showed.** By a count of the store's reads, and not on a real node. A client that asked for a stretch's blocks from the newest down made the node read every later header of the stretch for each of them.
After eight hours of it that is up to 28,800 headers for one request, on the few readers that all clients share.

**Cause.** [B36](B36-a-long-stretch-without-finality.md)'s fix remembered a stretch only from the lowest height that had been asked for. One block lower, the search began anew and went to the end.

**Fix.** The search stops where a known stretch begins, and lengthens that one.

**Test.** `a_stretch_is_searched_once_in_whichever_order_its_blocks_are_asked_for`, in `node/src/api/stretches.rs`.

**Cost.** None. A node still remembers only eight stretches, so a client that goes round more of them pays for a search each time.

**Attacked,** by reading only. Nothing was found.

**Found by:** not recorded.
