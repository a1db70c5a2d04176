# B2261. An old proof passed short funds

**Found by** an independent test of the clients, by a model.

**How it showed.** The first node was a follower that had lost its upstream, and had missed a payment. `pay` paid two of three people. `--check` at that follower alone exited 0.

**Cause.** If the first answer covered the file, no other node was asked. A proof's age was read only on the way to a refusal.

**Fix.** Both rules are gone. Every node is asked, and no verdict is given until the latest proof is recent, or a later one has come. The second way is for a payer whose clock is fast.

**Cost.** A silent node holds up each file of orders by one wait for a second opinion. If all nodes are stale, `pay` and `--check` wait out `--timeout`, and send nothing.

**Left.** A lone node that was cut off in the last half minute is believed.

**Test.** `b2261_…` in the command line's `orders`. It fails without the fix.
