# B713. At its rate limit, a pipeline called final transfers refused

**How it showed.** Past epoch 0, a stream at a node's rate limit gave no receipt, and settled some 1,900 final transfers as `rate_limited`.

**Cause.** The stream had spent the client's points, so the request for a handover was refused. The pipeline gave that refusal to every transfer as its own.

**Fix.** It waits out `busy` and `rate_limited` there for up to 30 s, as statements do. Any other refusal of a part of a proof is an error that decides nothing.

**Test.** `b713_…`, in the node's `api`, for batches.

**Found by** an independent test of the clients and the bridge, by a model.
