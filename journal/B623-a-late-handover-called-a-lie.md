# B623. A node that lacked a handover was called a liar

**Found by** an independent test of the command line, by a model.

**How it showed.** Behind a load balancer with two honest followers, one a second behind, `tessel watch` exited at the first handover with "the node's proof is false".

**Cause.** An empty page of handovers became a proof's error, which is never tried again.

**Fix.** The client asks three more times, and then returns `Undecided`.

**Test.** `b623_…` in `client/tests/liars.rs`.
