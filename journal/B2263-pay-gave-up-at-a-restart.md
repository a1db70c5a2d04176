# B2263. `pay` of orders gave up at a node's restart

**Found by** an independent test of the clients, by a model.

**How it showed.** The only node was away for 5 s, and `pay --timeout 120` exited 1 after 0.3 s. Release 0.4.0 waited.

**Cause.** B2010's check gave up after a few refused connections.

**Fix.** Its questions are asked again until the timeout. That had come with the fixes of B2230 to B2240, and the finding's script passes.

**Cost.** None.

**Test.** `b2010_the_check_of_the_funds_waits_for_a_node_that_is_down` in the command line's `orders`.
