# 167. Forty thousand fresh scenarios

2027-01-09, at ae0ab061. `tessel-lab explore --seeds 1 --first-seed SEED --out OUT` replays a seed at that commit. Those from 9200000 on need `--seats`.

Of 20,160 plain scenarios, 7 failed a check, and 26 more were held up for over five slots beside Byzantine validators. Of 19,656 with changes of seat, 93 failed and 22 were held up.
None broke a check of agreement or of receipts. Six more batches of 84 gave no verdict, and are not counted.

| Check | Seeds | For example | Cause | Now |
|---|---|---|---|---|
| No verdict | 3 | 9209981 | [B500](B500-a-storm-of-polls.md): a node polled without bound | Fixed |
| No verdict | 3 | 9208312 | The lab panicked when a full inbox turned an owner's transfer away. Only this seed was replayed | Fixed |
| `BlocksKept`, `Evidence`, `Expectation` | 11 | 9202621 | [250](250-the-blocks-that-no-store-held.md): two bugs in the node, three in the checker, and shrunk limits | The bugs are fixed |
| `Recovery` | 10 | 9200245 | [B501](B501-three-slots-for-peers-who-left.md): a member waited for peers who had left | Fixed |
| `Recovery` | 12 | 9216320 | [B392](B392-a-disk-from-before-the-seat.md): a needed disk from before its seat | Open |
| `Recovery` | 5 | 9118751 | [B446](B446-a-slow-simulated-feed.md): the lab's slow feed | Open |
| `Recovery` | 4 | 9220077 | [B503](B503-many-epochs-behind.md): a needed validator many epochs behind | Open |
| `Recovery` | 3 | 9204719, 9217061, 9219283 | Not settled. The first is a needed restart on links of 1.7 s | The other two hold, perhaps only by timing |
| `Resources` | 26 | 9202930 | [B325](B325-a-returning-leader-and-its-deputy.md): a leader races its deputy | Open |
| `Resources` | 18 | 9200404 | [B502](B502-a-newcomers-first-block.md): a newcomer missed its first block | Fixed |
| `Resources` | 6 | 9102206 | Colluders delay a message by 0.5 to 0.6 s, as in [B60](B60-honest-peers-in-debt.md) | Open |
| `Resources` | 4 | 9211172 | [B504](B504-an-announcement-out-of-turn.md): an announcement out of turn | Open |
| `Resources` | 1 | 9211439 | B501's second fault: a member forgave a liar | Fixed |

The seeds of B392, B446 and B60 were sorted by their scenarios and the checker's words, and were not traced.

## Afterwards

Any fix shifts the timing of a seed, so only fresh ones measure it. All of these have seats, and ran before the day's changes to collecting and skipping.

| Build | Seeds | Failed | By their words |
|---|---|---|---|
| With B500 to B502 fixed | 1,500 from 9500000 | 6 | B325 twice, B60, B446 and B504. In 9500407 a member with shrunk limits fetched one body in a round trip |
| With 250's fixes too, and [the stricter checker](changed-tests/checker-and-adversaries.md#made-strict) | 1,060 from 9400000 and 9402000 | 6 | B325 and B446 twice each, B60 and B504 |

So 12 of 2,560 failed, which is 0.47%, as before. The fixed causes were two fifths of the failures, so about 7 were expected. **This sample shows no gain in the rate,** and is too small to rule one out.
None of the 12 has the marks of a fixed cause.
