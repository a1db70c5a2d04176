# B2020. 21 cancelled requests ended a proxy's whole HTTP/2 connection

**Found by** an independent review of release 0.4.0, by a model.

**How it showed.** After 21 requests were reset in one write, the node hung up, and a bystander on that connection lost its answer.

**Cause.** hyper allows 20 streams that are reset before they are accepted, and 1,024 malformed ones in a connection's life.

**Fix.** The first limit is now that on streams, 4,096, and the second is gone. Only trusted proxies may speak HTTP/2.

**Test.** `b2020_…` in the node's `api`. It fails without the fix.
