# B748. A node that took a snapshot did not fetch the rest of its `keep_hours`

**Fixed.** Found by a model's reading of the store.

**Seen.** A follower that was new, or was away for about nine busy minutes, said `not_found` for the transfers that it had passed over. So did a validator, outside its own eras.

**Cause.** A node wanted only the eras that it keeps for good, and the bodies that it had lost.

**Fix.** It wants its whole window too. Until it has that, or every peer has denied the rest, it says `busy` for an id that it does not find.

**Cost.** A new node fetches a day of bodies in the background, which is 23 GB at 3,000 transfers a second.

**Test.** `b748_a_follower_fetches_the_recent_bodies_that_it_passed_over_and_is_not_sure_of_a_search_until_then`, which is `known_b748` turned round.
