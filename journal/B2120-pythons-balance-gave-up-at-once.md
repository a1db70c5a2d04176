# B2120. Python's `balance` gave up after 0.3 s, whatever its timeout

**Found by** an independent test of the clients, by a model.

**How it showed.** With its only node refusing connections, as in a restart, it raised `Unavailable` at once.

**Cause.** It asked each node only a few times.

**Fix.** It asks again each second until its timeout, as `cursor_now` does.

**Test.** `test_b2120_…` in the Python client. It fails without the fix.
