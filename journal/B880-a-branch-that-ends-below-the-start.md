# B880. A feed or watch missed a branch that ended below its start

**Found by** an independent test of the clients across real forks, by a model.

**How it showed.** An honest node stood at height 5 of one branch. A Rust feed that resumed at height 14 of the other credited 900,000. The SDK asked the serving node for its block of that height, and believed it.

**Cause.** A node that was behind was compared only with blocks that this process had passed.

**Fix.** Both clients follow the hashes back to that node's height, and return nothing until some node has shown them.

**Left.** **Open:** beyond 20,000 blocks the server's word is taken.

**Why no client can do better at a bounded cost.** A header commits to no earlier block but its parent. Take any link between the two heights that the client does not read. The culprits can sign headers from the other node's last block up to that link, and the server can show those below it and its own branch above. Every answer is then as on a chain with no fork. So a sure check reads every header between. An honest node that is catching up from an empty disk, or any liar that names height 1, would then hold up each start of a feed for the whole chain's headers, which grow by up to 400 MB a day. A root over all earlier headers would mend it, but that is a new format of every header ([B390](B390-a-second-past.md)).

**Tried: taking the limit out.** With no limit in the SDK, the lying server of `known_b880` gets no block credited. But a second node then had only to say that its height was 1. On a real chain of 9,320 blocks, on loopback:

| The second node | Until the feed's first block | Headers read |
|---|---|---|
| Is up to date | 0.05 s | None |
| Says 1, in three runs | 0.58 to 0.69 s | 9.8 MB, in 37 requests, one after another |

At that rate each day of five blocks a second adds 450 MB and 1,700 round trips to every start: 28 s on loopback, and over 3 minutes at 100 ms. After a month, one liar or one honest node on an empty disk would stop deposits for an hour and a half. That is a worse fault than this one, which needs a fork, a lying server and no other node within 20,000 blocks. So the limit stays.

Keeping every 20,000th hash in the cursor would bound the walk, but only for heights that this feed has passed. It would help a feed that has already credited the wrong branch for an hour, and not a new one, so it was not built.

Asking the server for the final child of that block was rejected. A pruned server need not have it, so a liar could say the same.

**Test.** `b880_…` in `node/tests/api/branches.rs`, and B880 in `sdk/test/forks.test.ts`. Seen to fail without the fix. `known_b880` there shows the rest.
