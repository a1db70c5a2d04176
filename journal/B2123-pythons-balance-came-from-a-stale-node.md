# B2123. Python's `balance` gave a stale node's answer, after it had verified a later one

**Found by** an independent test of the clients, by a model.

**How it showed.** Beside a current node whose answers took 0.7 s, it took those of a follower that was cut off: 0 for a wallet that held 7,000.

**Cause.** It asked all nodes which was freshest, and then took the first answer of any.

**Fix.** It takes no proof below the greatest height that it has just seen, and no denial of an account that it has seen proved.

**Test.** `test_b2123_…` in the Python client. It fails without the fix.
