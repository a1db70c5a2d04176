# B748. A node that takes a snapshot does not fetch the rest of its `keep_hours`

**Open.** Found by a model's reading of the store.

**Seen.** A follower that is new, or was away for about nine busy minutes, says `not_found` for the transfers that it passed over. So does a validator, outside its own eras. `history_start` does not claim those blocks, and `?height=` gets them.

**Cause.** A node wants only the eras that it keeps for good, and the bodies that it has lost.

**Left.** Adding the window to `Stock::kept` should do. It was not tried: each new node would fetch up to 23 GB, and say `busy` for unknown ids meanwhile, which needs the tests on slow links.

**Tests.** `known_b748_a_follower_does_not_fetch_the_recent_bodies_that_it_passed_over`.
