# B400. Followers of each other passed rival orders around without end

**How it showed.** 120 seeds of `explore --seats` had taken 16 minutes of processor and 5 GB, and had not ended. Half of a profile was the check of owners' signatures.

**Cause.** An order that differed from the one held for its owner was news, and news made a node pass on all its orders at once. Standbys and leavers follow each other. So two orders of one owner, as after signing anew in a stall, displaced each other at each of them, and multiplied by the number of upstreams.
Any client could have started that. On real nodes the limit on calls under way would have bounded it, and not ended it.

**Fix.** Only the new order leaves at once. One that replaces a rival waits for the next slot.

**Test.** `b400_followers_of_each_other_do_not_swap_rival_orders_without_end`.
