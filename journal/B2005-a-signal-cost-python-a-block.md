# B2005. Python's `deposits` skipped a block when a signal's handler raised

**Found by** an independent test of the clients, by a model.

**How it showed.** A program bounded its waits with an alarm, and read on. 134 interruptions lost 39 blocks, and 400 of 3,000 units.

**Cause.** The handler ran in the Python code that makes a block's value, after the reader had moved on.

**Fix.** The reader holds a block until it has been made into a value and pending signals have run. Python can still raise in the instant after any call returns, so the guide says to start from the saved cursor after an exception in the program's own loop.

**Test.** `test_b2005_…` in the Python client. It fails without the fix.
