# B1114. A paged statement had a hole if its next page came from a node that was behind

**Found by** an independent test of the clients, by a model.

**How it showed.** The first page of an account's transfers came from one follower, and its `next` went to another that was four blocks behind, as behind a load balancer. Newest first, the list ended with 70 of 150 entries, and lacked its middle. Every answer was a 200. The account page's link to earlier transfers makes the same requests. Both clients name the last height, and were safe.

**Cause.** The node cut the cursor down to its own last block.

**Fix.** Unless the period ends at a block that it has, a node refuses a cursor above its last block, as it does such a height.

**Test.** `b1114_…` in `node/tests/api/statements.rs`. Seen to fail without the fix.
