# B2280. A fork hung a greenlet's call in the parent

**Found by** an independent test of the fix of B2018, by a model.

**How it showed.** Under gevent, a program forked while a greenlet was in `pay`. In 15 of 18 programs the parent's call had not ended 30 s after its timeout.

**Cause.** A greenlet waits for a byte on a socket. The child has a copy of both, and read the byte that was to wake the parent.

**Fix.** A greenlet only peeks at first, and takes the byte only in the process that began the call. The child's copy raises `RuntimeError`.

**Test.** `test_b2280_…` in `python/tests/test_client.py`, which fails without the fix.
