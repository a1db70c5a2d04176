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

## After the wait for witnesses, and the changes to the pool and the API

The same method, but that each run paid two payrolls from one wallet.

| | bf61214a | bb79dd1a |
|---|---|---|
| Median wait at 3,000 a second | 555 to 597 ms | 553 to 571 ms |
| p99 | 813 to 892 ms | 809 to 843 ms |
| Cores for each validator | 0.32 to 0.34 | 0.30 to 0.34 |
| Most memory | 89 to 90 MB | 98 to 99 MB |
| Median wait at 10,000 a second | 619 to 645 ms | 614 to 625 ms |
| p99 | 867 to 942 ms | 878 to 942 ms |
| Cores for each validator | 0.62 to 0.65 | 0.62 to 0.63 |
| Most memory | 114 to 116 MB | 128 to 129 MB |
| `tessel pay`, 50,000 rows | 2.04 to 2.24 s | 2.42 to 2.44 s |
| 50,000 more | 2.13 to 2.16 s | 2.21 to 2.42 s |
| Twenty of `tessel send --id`, in turn | 3.95 to 3.97 s | 3.92 to 3.96 s |

The waits and the cores overlap. A validator takes 9 to 14 MB more, for a reason that was not traced, and a payroll takes 0.2 s longer.

## After early refusals

The same drills, three times each, at 9cb01daf. The script's `pay` and `send` failed on a wrong option in both builds, and their errors crowded the waits out of the output. So only the whole run is known: it took 74.5 to 75.0 s at bf61214a and 74.4 to 75.3 s now, and 417 to 433 s of processor time for 420 to 441.

The drills were then run again, at 65afbc39. They took 3% more processor time in all.

| | bf61214a | 65afbc39 |
|---|---|---|
| Median wait at 3,000 a second | 557 to 580 ms | 570 to 580 ms |
| p99 | 812 to 851 ms | 810 to 828 ms |
| Cores for each validator | 0.31 to 0.32 | 0.32 to 0.33 |
| Most memory | 89 to 90 MB | 99 to 100 MB |
| Median wait at 10,000 a second | 610 to 615 ms | 609 to 615 ms |
| p99 | 859 to 893 ms | 867 to 879 ms |
| Cores for each validator | 0.60 to 0.64 | 0.63 to 0.66 |
| Most memory | 113 to 116 MB | 128 to 130 MB |

## After the last fixes

The method of the first table, with two payrolls from one wallet. `send` and `pay` now fetch each block that paid them.

| | bf61214a | 11d831b7 |
|---|---|---|
| Median wait at 3,000 a second | 567 to 575 ms | 565 to 582 ms |
| p99 | 807 to 834 ms | 812 to 840 ms |
| Cores for each validator | 0.31 to 0.33 | 0.32 to 0.33 |
| Most memory | 89 to 90 MB | 99 to 100 MB |
| Median wait at 10,000 a second | 592 to 624 ms | 613 to 626 ms |
| p99 | 866 to 975 ms | 876 to 887 ms |
| Cores for each validator | 0.59 to 0.61 | 0.62 to 0.65 |
| Most memory | 114 MB | 129 to 130 MB |
| `tessel pay`, 50,000 rows | 2.42 to 2.46 s | 2.64 to 2.65 s |
| 50,000 more | 2.19 to 2.38 s | 2.21 to 2.38 s |
| Twenty of `tessel send --id`, in turn | 3.95 to 3.97 s | 3.93 to 3.97 s |

The waits overlap. The whole run takes 6% more processor time, and the first payroll 0.2 s longer.

## After the fixes to forks, old addresses and ids

The same method, at 9d311ce4. The host was crowded this time, so the waits of both builds vary widely.

| | bf61214a | 9d311ce4 |
|---|---|---|
| Median wait at 3,000 a second | 622 to 645 ms | 601 to 695 ms |
| p99 | 903 to 928 ms | 851 to 1,021 ms |
| Cores for each validator | 0.40 to 0.43 | 0.41 to 0.43 |
| Most memory | 89 MB | 100 to 102 MB |
| Median wait at 10,000 a second | 680 to 962 ms | 648 to 1,028 ms |
| p99 | 996 to 1,472 ms | 939 to 1,620 ms |
| Cores for each validator | 0.73 to 0.75 | 0.73 to 0.77 |
| Most memory | 117 to 122 MB | 129 to 141 MB |
| `tessel pay`, 50,000 rows | 2.35 to 2.41 s | 2.58 to 2.85 s |
| 50,000 more | 2.28 to 2.34 s | 2.49 to 2.85 s |
| Twenty of `tessel send --id`, in turn | 3.91 s | 3.94 to 4.10 s |

The waits overlap. The whole run still takes 6% more processor time, and each payroll about 0.3 s longer.
