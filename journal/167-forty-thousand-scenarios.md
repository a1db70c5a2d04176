# 167. Forty thousand fresh scenarios

2027-01-09, at ae0ab061. **Open.** `tessel-lab explore --seeds 1 --first-seed SEED --out OUT` replays a seed, with `--seats` where the table says so.

Of 20,160 plain scenarios, 7 failed a check, and 26 more were held up for over five slots beside Byzantine validators. Of 19,656 with changes of seat, 93 failed and 22 were held up.
None broke a check of agreement or of receipts. **But with seats, three lost a few final blocks from every honest store, and in five an honest validator ended with no evidence of a fork.**

| Draw | Check | Seeds |
|---|---|---|
| Plain | `Recovery` | 9118751, 9119697 |
| Plain | `Resources` | 9102206, 9107054, 9108058, 9112254, 9117492 |
| `--seats` | `BlocksKept` | 9204507, 9213810, 9214077, 9215867 |
| `--seats` | `Evidence` | 9202621, 9203383, 9205729, 9209347, 9211629, 9219679 |
| `--seats` | `Expectation` | 9216024 |
| `--seats` | `Recovery` | 9200013, 9200245, 9200262, 9200730, 9202042, 9204719, 9205950, 9206520, 9207383, 9207565, 9208374, 9209785, 9209820, 9209857, 9210130, 9211347, 9211525, 9211875, 9212015, 9212600, 9212985, 9214225, 9214379, 9215050, 9216320, 9216381, 9217061, 9218270, 9219025, 9219283, 9219415, 9220077 |
| `--seats` | `Resources` | 9200404, 9201105, 9201441, 9202316, 9202930, 9204042, 9204212, 9204416, 9204464, 9204567, 9205010, 9205323, 9205681, 9207682, 9208086, 9208935, 9209063, 9209901, 9210096, 9210222, 9210405, 9211108, 9211172, 9211360, 9211439, 9211623, 9211837, 9212510, 9212732, 9212871, 9213224, 9213884, 9213982, 9214112, 9214139, 9214777, 9215633, 9215755, 9215861, 9216258, 9217074, 9217234, 9217575, 9217846, 9218063, 9218168, 9218384, 9218436, 9218656, 9219666 |

Each of those three losses came in a fork by over a third of the keys. [250](250-the-blocks-that-no-store-held.md) traces the failures of `BlocksKept`, `Evidence` and `Expectation`.
Six batches of 84 seeds with `--seats` gave no verdict, and are not counted. In those from 9208232, 9211256 and 9217640 the lab panicked, where it looked up the ticket of a seat's own transfer among the workload's.
Those from 9209912, 9210416 and 9217724 printed nothing within their 200 s.
