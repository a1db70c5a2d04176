# B636. A follower never fetched a body that it knew was lost when it started

**Fixed.** Found by an independent test of the store, by a model.

**Seen.** The log said that the block would be fetched again. After a restart its transfers were `not_found` for good, and `tessel_lacking_blocks` was 0.

**Cause.** The replica had its own list of damaged heights, which held only what had left the store during this run.

**Fix.** That list is gone. What a node wants is what it keeps for good and what the store says is lost.

**Tests.** `b636_a_follower_fetches_a_body_that_it_knew_to_be_lost_when_it_started`, seen to fail without the fix.
