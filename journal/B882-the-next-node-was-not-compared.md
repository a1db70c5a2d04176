# B882. The SDK's feed did not compare a page with the node that it turned to

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** A node that took 2.5 s over a private branch's page had its deposit credited.

**Cause.** The comparison leaves out the node that served. It asked the pacer which that was, and the pacer had moved on.

**Fix.** The feed notes the server with the page.

**Test.** B882 in `sdk/test/forks.test.ts`.
