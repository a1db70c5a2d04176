# B157. One failed request ended each attempt to freeze, and a forked deposit was minted

**How it showed.** The provider answered every fourth request with a 502, or limited the rate with a JSON-RPC error. The watcher held the proof, made no offer in 120 s, and 5,000 forked tokens were minted.

**Cause.** B120 repeated a request after silence, and B147 after a 429. Any other failure threw away the whole attempt, which takes dozens of requests in a row.

**Fix.** `bridge/src/requests.ts` lists the answers instead of the failures: a result for this very request, a revert, a usual refusal of an offer, an unknown method or parameter. Everything else is repeated, after 50 ms and then up to a second.
An error in unknown words may be an answer too, so it is passed on unchanged after eight tries. Every request is safe to repeat. If the node refuses a repeated offer because it took the first, B146 covers that.
The first repeat after silence now comes at 1.25 s instead of 10, since those waits also add up over a freeze.

**Test.** Those named B157, in `bridge/test/evm.test.ts`. In nine, every request of a transaction first meets one kind of fault, and all nine failed before. The tenth checks that a revert and a refusal are asked for once, and arrive as they did.
In the tester's cases the bridge froze within 6 s, and in 7 to 15 s when a quarter of the requests were never answered. The earlier repeat after silence has no test of its own, which would depend on the machine's speed.

**Cost.** A wrong `EVM_RPC` takes about 30 s to end a command, and an unusual refusal about 3 s. A provider that suddenly takes 10 s over a request gets it four times. A longer outage still ends the relayer, which resumes from its file.

**Attacked.** An independent tester showed that this fix swamped a provider that is only slow. Once an answer took over 1.25 s, the repeats lengthened its queue, which made more repeats. At one request a second, a freeze that had taken 30 s missed a delay of 120 s, and 5,000 forked tokens were minted. The quick repeats after a 429 did the same under a limit that counts refused requests.
Now a repeat after silence waits for twice the provider's slowest recent answer, any reply ends the silence, and a limit is followed by one to two seconds, at random.
ethers no longer asks for the chain's id beside each request. Instead the watcher checks the contract with each read of its events, so a provider that moves to a chain without it still raises an alarm.
Three more tests named B157 failed before, and a fourth guards that alarm. The cost is that after one slow answer, a lost request waits for up to 10 s, until some quick answers have come.

| The provider | Seconds to the freeze before B157 | With the first fix | Now |
|---|---|---|---|
| Serves 1 a second | 28 to 32 | Over 120 | 17 to 22 |
| 1.5 | 20 | 58 | 11 to 14 |
| 2 | 18 | 31 | 11 to 12 |
| 4 | 10 | 10 | 5 to 8 |
| 429 beyond 3 in any second | 11 to 15, 13 on average | 31 | 9 to 16, 12 on average |
| Beyond 2 | 20 to 41, minted once | 62, minted four times | 15 to 30 |

The same tester found that this fix undid B156's halving. A refusal of too many logs was tried eight times before each halving, so with a cap of 1,000 logs, 12,000 decoys blinded the watcher, and a forked deposit was minted.
Now an error for the logs of more than one block is an answer at once, unless it names a rate limit, and the halves are its repeat. One more test named B157 failed before. In the tester's case the bridge froze after 8 s, twice of twice.
Each pass still begins at the full width. And a rate limit in the same words as a cap now halves a range too: at three requests a second, the freeze took 24 s.

A further tester found that a 307 or 308 now blinded the watcher, and that one which started on the wrong EVM chain signed for that for good. Both minted forked deposits. Redirects are now followed within each try.
The watcher asks for the chain's id at each pass: it ends with an alarm if it began on the wrong one, and is blind if its provider moves. A revert inside another error is an answer, and a gateway's refusal costs 3 s, for 30.
A last tester's reruns held, but a gateway's 404 for 10 s now ended the relayer. That is mended, as the tester proposed. By reading, a provider that moves to a chain with a frozen twin of the bridge would end the watch.

**Found by** an independent tester of the clients and the bridge.
