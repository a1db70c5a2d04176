# B2047. `/ready` was 200 while the seat's signer was down

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A seat's node came back and its signer did not. `/ready` let the rolling restart go on, and the chain stopped.

**Cause.** A node with no session counted as a follower. So did a standby whose active node could not vote.

**Fix.** A node whose key has a seat is ready only if its signer answers and is sure. A standby must also have seen the signer's count of votes rise in the last five slots. Otherwise its phase is `waiting`, with the reason, so the status, the page and the metrics say the same. A standby also logs that, and says when its key is convicted.

**What it costs.** A load balancer drops both nodes while their signer is down, though they could answer clients. Beside a signer of 0.4.0, a standby cannot tell whether its seat votes.

**Test.** `b2047_…`, in the command line's `failover`. It fails without the fix.
