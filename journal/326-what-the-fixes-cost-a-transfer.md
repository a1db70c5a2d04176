# 326. What did the fixes since bf61214a cost a transfer?

2027-01-09. Both commits ran in turn, three times each, on an idle machine of 32 cores (AMD EPYC). Each cell is the range of the three.

The waits are of `tessel-lab drill` on `scenarios/load/peak`, with seed 1, cut to 20 s, at two rates. The commands ran against a new devnet of four validators.

| | bf61214a | 3d151faf |
|---|---|---|
| Median wait at 3,000 a second | 574 to 580 ms | 572 to 576 ms |
| p99 | 819 to 832 ms | 830 to 849 ms |
| Cores for each validator | 0.32 to 0.35 | 0.33 to 0.34 |
| Median wait at 10,000 a second | 614 to 631 ms | 600 to 622 ms |
| p99 | 863 to 923 ms | 852 to 904 ms |
| Cores for each validator | 0.62 to 0.65 | 0.63 to 0.67 |
| `tessel pay`, 50,000 rows | 2.23 to 2.29 s | 2.24 to 2.43 s |
| Twenty of `tessel send --id`, in turn | 3.90 to 3.98 s | 3.97 s |

Every pair of ranges overlaps. A payroll took one block longer in two runs of three, as it should: its first transfer now [goes alone](B709-a-stale-node-and-a-lost-journal.md). The p99 at 3,000 a second may have risen by 2%, which three runs cannot tell.

The chains were new, so this does not show what it costs to read a long history once after each start. Nothing was measured among 1,200.
