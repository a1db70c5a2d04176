# B624. `pay` paid nothing through the manual's nginx without TLS

**Found by** an independent test of the command line, by a model.

**How it showed.** It was told to use batches until its timeout.

**Cause.** A pipeline chose between a stream and batches by the URL alone.

**Fix.** It turns to batches when the stream is an `unknown_route`. Batches are now cut from the table of waiting transfers, so none is lost with the stream's queue.

**Test.** `b624_…` in `node/tests/api/failover.rs`.
