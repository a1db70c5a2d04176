# B2018. One Python call stopped a whole gevent worker

**Found by** an independent test of faults that other systems have had, by a model.

**How it showed.** While a call waited 8 s for a frozen node, no other greenlet ran, and gevent's timeout could not end it.

**Cause.** A call waited in native code, which lets threads run and not greenlets.

**Fix.** If gevent or eventlet has patched `socket`, a call waits by reading from one of their sockets, to which its waker writes. The call lives on the heap, since greenlets take turns on one stack. Eventlet was not tried. Ctrl-C still cannot end a call in another thread, as under `asyncio.to_thread`: Python gives signals to its main thread alone.

**What it costs.** Two file descriptors for each call that waits under gevent.

**Test.** `test_b2018_…` in the Python client, under gevent. Without the fix it hangs.
