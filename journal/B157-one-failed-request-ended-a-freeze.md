# B157. One failed request ended each attempt to freeze, and a forked deposit was minted

**How it showed.** The provider answered every fourth request with a 502, or limited the rate with a JSON-RPC error. The watcher held the proof, made no offer in 120 s, and 5,000 forked tokens were minted.

**Cause.** B120 repeated a request after silence, and B147 after a 429. Any other failure threw away the whole attempt, which takes dozens of requests in a row.

**Fix.** `bridge/src/requests.ts` lists the answers instead of the failures: a result for this very request, a revert, a usual refusal of an offer, an unknown method or parameter. Everything else is repeated, after 50 ms and then up to a second.
An error in unknown words may be an answer too, so it is passed on unchanged after eight tries. Every request is safe to repeat. If the node refuses a repeated offer because it took the first, B146 covers that.
The first repeat after silence now comes at 1.25 s instead of 10, since those waits also add up over a freeze.

**Test.** Those named B157, in `bridge/test/evm.test.ts`. In nine, every request of a transaction first meets one kind of fault, and all nine failed before. The tenth checks that a revert and a refusal are asked for once, and arrive as they did.
In the tester's cases the bridge froze within 6 s, and in 7 to 15 s when a quarter of the requests were never answered. The earlier repeat after silence has no test of its own, which would depend on the machine's speed.

**Cost.** A wrong `EVM_RPC` takes about 30 s to end a command, and an unusual refusal about 3 s. A provider that takes 10 s over a request gets it four times. A longer outage still ends the relayer, which resumes from its file.

**Found by** an independent tester of the clients and the bridge.
