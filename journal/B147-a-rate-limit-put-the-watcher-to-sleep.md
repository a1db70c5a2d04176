# B147. After a spell of HTTP 429 the watcher slept for minutes, and a forked deposit was minted

**How it showed.** The provider limited the watcher for 120 s, and was then well. Its freeze came from 60 to over 170 s later. With a delay of 60 s, 5,000 forked tokens were minted in two runs of six.

**Cause.** ethers handles a 429 by itself, with pauses that double to over four minutes. The repeats of B120 cover only the time in which a request is open.

**Fix.** ethers never sees a 429. The request is made again a second later, and fails after five minutes with an error that says why.

**Test.** The one named B147, in `bridge/test/evm.test.ts`. It failed before.

**Cost.** `Retry-After` is ignored, so a provider that limits the watcher still gets about a request a second from each of its two loops.

**Attacked.** In an independent tester's three runs the freeze went out within 10 s of the provider's return.

**Found by** an independent attack on the fixes of the bridge and the queue.
