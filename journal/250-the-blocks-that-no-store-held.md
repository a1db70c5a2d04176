# 250. The blocks that no store held

2027-01-09. Eleven seeds of [167](167-forty-thousand-scenarios.md) failed `BlocksKept`, `Evidence` or `Expectation`. Each was traced through every message and event of its run.

| Seeds | What happened | What was wrong |
|---|---|---|
| 9202621, 9205729, 9209347 | A newcomer on one branch never heard of the fork | The node: [B490](B490-a-stranger-on-the-other-branch.md) |
| 9219679 | A follower kept asking dead upstreams | The node: B491 |
| 9204507, 9214077, 9215867 | The only honest validator on its side pruned an era on the word of most of its keepers, who were all twins | The check. It excuses just this, but drew the keepers from the founders after a rotation |
| 9213810 | A follower wrote some blocks, lost its power before it reported them, started, pruned by its true tip and was killed | The check, which counted the window from the last report. The blocks' keepers had them |
| 9203383, 9211629 | A node that never had a seat followed only twins, and those were killed | The check, which took it for connected |
| 9216024 | A member fetched 1.7 bodies a second from its upstreams, while the chain made 1.1, and had not voted by the end | Limits shrunk to one block at a time. It passes with 64 s more, or with a window of 16 blocks and the usual bytes |

So in three runs the bodies are really gone from every honest store. Half or more of the validators lied in each, which is beyond what [keepers](../docs/operate/history.md#what-can-still-be-lost) can bear with or without seats.
The first guess was that a rotation let old and new keepers each prune on the other's word. The traces show no such thing.

| Could a node do better there? | Verdict |
|---|---|
| Prune only once all keepers have confirmed | Rejected. One validator that is down would fill every other disk with its eras |
| A follower without an honest upstream asks the validators | Not possible. They take no datagram from a key that has had no seat, and the registry has no addresses of APIs |

[The changes to the checks](changed-tests/keepers-and-evidence.md) each have a test with a doctored record, which shows that the check still fails where it should.

## Fresh seeds

Such failures are too rare for a plain search: before the changes, 3,925 seeds from 9300000 failed none of these checks. So afterwards only those that draw twins were run, from 9300000 to about 9328500.
Of 888, 262 forked. None failed `BlocksKept`, and no honest node that was owed the evidence ended without it.

| Seeds | Check | Cause |
|---|---|---|
| 9324529 | `Evidence`, by 7 ms | [B492](B490-a-stranger-on-the-other-branch.md), which is open |
| 9302699, 9315417, 9326261 | `Seats` | In the first, the checker dated a handover by the other branch's of the same number. The others have its words, and were not traced |
