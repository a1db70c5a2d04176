# B742. A node that caught up during a look-up denied a paid transfer

**Fixed.** Found by a model's reading of the API.

**Seen.** Only in the test below.

**Cause.** It searched up to its old tip, and asked whether it was serving only afterwards.

**Fix.** The node notes its height when it begins to serve, and says `catching_up` for any lower tip. The end of a statement, the block at a date and an empty page of the feed had the same race, and use the same check.

**Tests.** `b742_a_node_that_catches_up_during_a_look_up_does_not_deny_the_transfer`, seen to fail without the fix.
