# B784. A dropped pipeline went on sending

**Found by** an independent test of the command line, by a model.

**How it showed.** `pay` grew by 600 MB after a rise in fees, behind a proxy.

**Cause.** Each pass left a task that sent its pending batches again.

**Fix.** The task ends once the pipeline and all its tickets are dropped, and the node has every transfer.

**Test.** `b784_…` in `node/tests/api/failover.rs`.
