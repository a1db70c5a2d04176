# B712. A payroll was paid, and its receipts could not be fetched

**How it showed.** Finalize votes were lost while an epoch closed. All 1,000 rows were final, and run after run of `pay` through a proxy said "it is too long; do not trust this node".

**Cause.** A batch's answer repeats the proof for each transfer. With some 40 headers in it, that passed the client's limit, and the pipeline asked for the same batch each time.

**Fix.** After such an answer the pipeline's batches are an eighth as large, down to one transfer. Halving would fetch the largest possible answer three times as often.

**Test.** `b712_…`, in the node's `api`.

**Found by** an independent test of the clients and the bridge, by a model.
