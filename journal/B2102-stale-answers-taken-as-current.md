# B2102. A node that was cut off was believed about the present

**Found by** an independent test of the clients, by a model.

**How it showed.** A follower had been cut off for minutes. `order cancel` of a paid order said `no_orders`, and `order show` said that it was not paid.

**Cause.** The Rust client never looked at the age of what the node knew.

**Fix.** Before such a refusal stands, the payer fetches a proof of its account. If that belies the refusal, it goes on trying. If it is over 30 s old, the order is undecided, and the error gives the time of the node's last block. `order show` and the check of a file's funds look at that age too. So does the check that a new id is no paid order, which a stale node had let pass.

**Cost.** A client whose clock is over 30 s fast got that error in place of a true refusal, until [B2239](B2239-a-fast-clock-hid-refusals.md).

**Left.** Behind a balancer, `order show` may get its proof from one node and "not paid" from another.

**Test.** Two named `b2102_…`, in the command line's `orders` and `questions`. They fail without the fix.
