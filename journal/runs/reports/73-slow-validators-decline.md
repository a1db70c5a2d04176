# Where the time went: steps

Validators: 1200. Hosts: 240. Seed: 1. Violations: 18.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| Offered a second | 3000 | 3000 | 10000 | 20000 | 30000 |
| Paid a second | 2177 | 2689 | 8471 | 16952 | 23863 |
| Without a receipt | 1182 | 4184 | 18353 | 33758 | 89413 |
| **The wait** | **774 / 1043** | **765 / 1046** | **864 / 1284** | **923 / 1440** | **1522 / 5385** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 254 / 487 | 248 / 473 | 283 / 588 | 305 / 685 | 594 / 4109 |
| A paid transfer, until its node reports the block | 514 / 656 | 514 / 641 | 573 / 795 | 608 / 810 | 815 / 1611 |
| A paid transfer, until the receipt is verified | 3 / 24 | 3 / 20 | 4 / 46 | 7 / 84 | 20 / 317 |
| The slowest 1%, until its block is cut | 449 / 664 | 476 / 674 | 568 / 1062 | 725 / 1209 | 4984 / 27161 |
| The slowest 1%, until its node reports the block | 656 / 946 | 605 / 1101 | 749 / 2938 | 778 / 3036 | 584 / 18071 |
| The slowest 1%, until the receipt is verified | 9 / 149 | 5 / 81 | 11 / 326 | 66 / 721 | 51 / 1253 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| Coded | 3, 3, 3 (1) | 4, 4, 4 (1) | 6, 6, 6 (1) | 8, 8, 8 (1) | 28, 29, 29 (1) |
| Proposed | 9, 9, 9 (1) | 8, 8, 8 (1) | 15, 15, 15 (1) | 29, 29, 29 (1) | 87, 99, 99 (1) |
| ProposalSeen | 80, 141, 255 (1175) | 65, 131, 228 (1175) | 96, 141, 557 (1175) | 107, 166, 1088 (1173) | 180, 228, 2909 (1165) |
| Gathered |  |  | 405, 405, 405 (1) | 2971, 2971, 2971 (1) | 10831, 24710, 24710 (3) |
| Executing | 120, 164, 243 (1174) |  | 408, 408, 408 (1) | 2854, 3018, 3018 (1) | 13200, 27379, 27379 (3) |
| BlockValid | 100, 151, 360 (1175) | 71, 137, 325 (1175) | 116, 170, 963 (1175) | 118, 190, 12967 (1174) | 206, 339, 28459 (1162) |
| VotedToJustify | 131, 168, 314 (1172) | 136, 197, 331 (1174) | 150, 207, 426 (1162) | 154, 221, 484 (1148) | 228, 283, 563 (1093) |
| Justified | 247, 295, 417 (1175) | 250, 312, 407 (1175) | 277, 338, 753 (1175) | 297, 361, 2782 (1175) | 394, 459, 18791 (1175) |
| Kept | 257, 307, 587 (1175) | 259, 322, 587 (1175) | 284, 352, 1156 (1175) | 309, 375, 13789 (1174) | 414, 489, 29043 (1162) |
| VotedToFinalize | 391, 425, 603 (1174) | 388, 448, 589 (1175) | 428, 490, 712 (1170) | 449, 517, 778 (1160) | 567, 643, 1024 (1119) |
| Final | 494, 538, 680 (1175) | 500, 561, 657 (1175) | 558, 615, 925 (1175) | 589, 649, 1624 (1173) | 733, 794, 12025 (1167) |
| Reported | 500, 544, 783 (1175) | 506, 566, 781 (1175) | 564, 622, 1225 (1175) | 601, 662, 13789 (1174) | 745, 808, 29043 (1162) |
| Between cuts, p50 / p99 | 273 / 505 | 260 / 477 | 306 / 565 | 308 / 444 | 416 / 1363 |
| Transfers, p50 / p99 | 781 / 1050 | 816 / 1112 | 3067 / 5030 | 6097 / 12117 | 13429 / 27216 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| computing | 11, 13, 19 | 11, 13, 16 | 16, 19, 24 | 24, 28, 35 | 32, 36, 45 |
| kernel | 12, 17, 30 | 11, 15, 19 | 16, 20, 29 | 21, 25, 34 | 30, 35, 46 |
| disk | 2, 3, 5 | 2, 3, 5 | 1, 2, 3 | 1, 1, 2 | 0, 1, 1 |
| idle | 72, 80, 83 | 73, 80, 84 | 60, 70, 76 | 47, 58, 65 | 28, 39, 48 |
| stolen | 2, 27, 66 | 3, 24, 62 | 4, 35, 58 | 4, 30, 56 | 5, 25, 54 |
| The lab's clients, ms a second | 15 (60) | 14 (59) | 22 (97) | 29 (112) | 30 (95) |
| They sent late, p50 / p99 ms | 1 / 9 | 1 / 9 | 1 / 11 | 1 / 13 | 1 / 44 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| **All threads run** | 133 (448) | 120 (323) | 176 (375) | 248 (472) | 333 (493) |
| `checker` runs | 15 (47) | 12 (30) | 32 (72) | 60 (107) | 93 (135) |
| `udp-receive` runs | 25 (111) | 24 (88) | 33 (104) | 43 (119) | 60 (102) |
| `worker` runs | 15 (41) | 7.8 (22.4) | 22 (55) | 35 (62) | 54 (79) |
| `core` runs | 44 (173) | 43 (129) | 43 (100) | 44 (92) | 35 (111) |
| `udp-send` runs | 11 (107) | 10 (84) | 18 (92) | 26 (100) | 43 (117) |
| `api` runs | 6.3 (74.1) | 6.2 (73.4) | 8.6 (95.3) | 11 (92) | 11 (69) |
| `disk` runs | 3.7 (14.2) | 3.8 (9.1) | 5.4 (10.3) | 7.1 (14.8) | 8.0 (16.1) |
| `lanes` runs | 2.6 (31.5) | 2.9 (33.6) | 2.9 (28.3) | 3.7 (35.4) | 6.5 (51.4) |
| `index` runs | 0.6 (4.1) | 0.7 (3.0) | 1.5 (5.0) | 6.2 (13.5) | 6.2 (13.4) |
| `lab-copier` runs | 0.9 (3.9) | 0.9 (3.3) | 1.6 (4.8) | 2.7 (9.9) | 4.6 (7.7) |
| `greeter` runs | 2.1 (8.7) | 2.1 (6.1) | 2.0 (4.8) | 1.9 (3.9) | 1.9 (4.8) |
| `background` runs | 0.0 (0.1) | 0.0 (0.7) | 0.0 (0.7) | 0.2 (3.0) | 2.0 (14.9) |
| `freeing` runs | 0.5 (2.7) | 0.9 (2.8) | 1.3 (4.7) | 1.6 (4.3) | 1.1 (2.8) |
| `resolver` runs | 1.0 (12.0) | 1.0 (6.0) | 1.0 (3.7) | 1.0 (3.9) | 1.0 (2.1) |
| `confirming` runs | 0.9 (4.0) | 0.9 (3.6) | 0.8 (3.5) | 0.8 (2.6) | 0.5 (1.5) |
| `lab-gauges` runs | 0.7 (3.9) | 0.6 (4.0) | 0.6 (4.6) | 0.5 (1.7) | 0.6 (3.4) |
| Threads too brief to name run | 3 | 3 | 3 | 3 | 4 |
| `checker` waits for a core | 11 (250) | 8.8 (111.7) | 38 (878) | 121 (2192) | 433 (2403) |
| `api` waits for a core | 42 (716) | 38 (450) | 88 (1124) | 172 (1543) | 397 (1608) |
| `worker` waits for a core | 12 (166) | 6.1 (54.1) | 25 (325) | 58 (753) | 243 (1628) |
| `udp-receive` waits for a core | 30 (316) | 28 (334) | 48 (493) | 81 (782) | 205 (817) |
| `core` waits for a core | 41 (363) | 39 (285) | 66 (520) | 109 (802) | 165 (860) |
| `udp-send` waits for a core | 15 (325) | 12 (307) | 28 (445) | 53 (466) | 164 (479) |
| `lanes` waits for a core | 9.7 (142.6) | 9.6 (84.8) | 14 (143) | 21 (450) | 55 (657) |
| `disk` waits for a core | 12 (116) | 12 (95) | 18 (117) | 27 (274) | 38 (222) |
| `index` waits for a core | 1.5 (19.7) | 1.6 (20.5) | 3.8 (33.7) | 11 (95) | 23 (125) |
| `lab-copier` waits for a core | 1.9 (41.4) | 1.9 (22.4) | 4.4 (38.7) | 9.2 (102.3) | 22 (95) |
| `greeter` waits for a core | 2.8 (47.1) | 2.5 (43.9) | 5.3 (75.2) | 7.6 (87.3) | 14 (108) |
| `background` waits for a core | 0.0 (0.0) | 0.0 (8.2) | 0.0 (22.2) | 0.6 (70.8) | 12 (167) |
| `confirming` waits for a core | 5.7 (96.7) | 6.0 (61.5) | 8.7 (74.1) | 10 (54) | 7.4 (31.3) |
| `resolver` waits for a core | 1.7 (48.3) | 1.5 (29.3) | 3.0 (43.7) | 4.3 (68.9) | 8.0 (100.5) |
| `lab-gauges` waits for a core | 1.1 (52.7) | 1.0 (25.4) | 2.0 (39.7) | 2.8 (36.3) | 5.6 (92.9) |
| `freeing` waits for a core | 1.1 (20.6) | 1.8 (36.1) | 3.2 (52.6) | 5.0 (63.1) | 4.4 (38.5) |
| `log` waits for a core | 1.3 (21.1) | 1.3 (15.6) | 2.0 (23.2) | 2.6 (27.2) | 2.0 (14.4) |
| `audit` waits for a core | 0.1 (9.3) | 0.0 (3.7) | 0.2 (11.2) | 0.2 (6.3) | 0.6 (22.4) |
| Times a second that `core` gets a core | 144 (969) | 144 (647) | 161 (603) | 200 (663) | 212 (546) |
| Times a second that `udp-receive` gets a core | 146 (1039) | 146 (859) | 156 (875) | 190 (909) | 331 (985) |
| Times a second that `udp-send` gets a core | 107 (1026) | 99 (1168) | 156 (1275) | 253 (1755) | 487 (2129) |
| Times a second that `lanes` gets a core | 39 (453) | 40 (529) | 36 (533) | 44 (625) | 71 (526) |
| Times a second that `api` gets a core | 126 (784) | 125 (760) | 158 (1094) | 202 (1195) | 211 (1139) |
| Syncing: store | 69 (528) | 71 (506) | 81 (537) | 95 (791) | 91 (673) |
| Syncing: vote | 47 (316) | 52 (368) | 50 (254) | 56 (225) | 38 (90) |
| Job: assemble | 25 (168) | 12 (69) | 45 (379) | 89 (658) | 197 (649) |
| Job: serve | 0.0 (0.1) | 0.0 (0.3) | 0.0 (0.7) | 0.4 (26.5) | 7.5 (69.5) |
| Job: other |  | 0.0 (8.3) | 0.0 (9.1) | 0.1 (33.1) | 1.1 (186.8) |
| Job: execute | 0.1 (8.4) |  | 0.0 (1.8) | 0.3 (92.8) | 0.7 (68.3) |
| Job: rebuild |  |  | 0.0 (0.2) | 0.1 (62.1) | 0.5 (81.9) |
| Step: Held | 25 (149) | 26 (159) | 26 (122) | 30 (124) | 22 (84) |
| Step: Certified | 17 (122) | 18 (88) | 21 (163) | 27 (219) | 23 (113) |
| Step: Proposal | 14 (116) | 12 (68) | 15 (121) | 21 (152) | 22 (97) |
| Step: tick | 0.7 (21.0) | 0.6 (6.3) | 2.6 (33.3) | 5.9 (143.4) | 18 (324) |
| Step: written | 12 (155) | 12 (126) | 13 (117) | 14 (83) | 9.5 (63.5) |
| Step: other | 1.2 (8.5) | 1.1 (8.2) | 2.0 (22.8) | 3.7 (124.1) | 8.9 (233.2) |
| Step: done | 5.8 (68.9) | 3.7 (49.5) | 5.3 (65.5) | 4.0 (40.1) | 4.1 (58.5) |
| Step: submit | 0.2 (37.2) | 0.2 (13.0) | 0.5 (17.2) | 1.1 (17.4) | 1.7 (29.2) |
| Step: Shard |  |  | 0.1 (2.0) | 1.1 (10.6) | 1.6 (25.5) |
| Step: Segment | 0.0 (4.6) | 0.0 (0.6) | 0.1 (15.5) | 0.3 (50.2) | 1.2 (188.6) |
| Step: Call | 0.2 (20.1) | 0.4 (16.9) | 0.6 (24.4) | 0.9 (29.5) | 0.9 (32.9) |
| Step: Pong | 0.0 (0.9) | 0.0 (0.6) | 0.1 (8.6) | 0.2 (11.4) | 0.5 (16.1) |
| Mbit/s sent | 3.7 (59.4) | 3.7 (32.2) | 10 (33) | 19 (45) | 35 (74) |
| Datagrams sent a second | 685 (13680) | 627 (7240) | 1382 (6821) | 2315 (8177) | 3960 (12282) |
| Mbit/s received | 3.7 (31.8) | 3.7 (18.5) | 10 (23) | 19 (51) | 34 (70) |
| Datagrams received a second | 683 (13723) | 626 (7455) | 1382 (7242) | 2311 (7854) | 3870 (8740) |
| Most memory, MB | 110 | 131 | 174 | 255 | 542 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| 1 | Host 206 in Tokyo: 29% of them, after 686 ms, 66% stolen, 9% idle | Host 182 in Singapore: 22% of them, after 680 ms, 62% stolen, 12% idle | Host 39 in Frankfurt: 21% of them, after 1067 ms, 58% stolen, 6% idle | Host 39 in Frankfurt: 37% of them, after 2444 ms, 56% stolen, 3% idle | Host 182 in Singapore: 18% of them, after 9436 ms, 41% stolen, 4% idle |
| 2 | Host 182 in Singapore: 14% of them, after 749 ms, 62% stolen, 12% idle | Host 206 in Tokyo: 15% of them, after 665 ms, 52% stolen, 22% idle | Host 4 in Frankfurt: 17% of them, after 933 ms, 55% stolen, 8% idle | Host 4 in Frankfurt: 34% of them, after 6844 ms, 51% stolen, 3% idle | Host 71 in London: 17% of them, after 10138 ms, 27% stolen, 4% idle |
| 3 | Host 44 in Frankfurt: 11% of them, after 773 ms, 59% stolen, 10% idle | Host 4 in Frankfurt: 14% of them, after 742 ms, 55% stolen, 15% idle | Host 44 in Frankfurt: 11% of them, after 857 ms, 54% stolen, 8% idle | Host 232 in Sydney: 6% of them, after 1349 ms, 35% stolen, 16% idle | Host 44 in Frankfurt: 14% of them, after 21321 ms, 47% stolen, 3% idle |
| 4 | Host 71 in London: 11% of them, after 715 ms, 57% stolen, 8% idle | Host 44 in Frankfurt: 8% of them, after 707 ms, 60% stolen, 9% idle | Host 27 in Frankfurt: 7% of them, after 853 ms, 58% stolen, 10% idle | Host 27 in Frankfurt: 5% of them, after 1121 ms, 48% stolen, 9% idle | Host 27 in Frankfurt: 12% of them, after 7801 ms, 42% stolen, 10% idle |
| 5 | Host 183 in Singapore: 7% of them, after 660 ms, 54% stolen, 15% idle | Host 39 in Frankfurt: 7% of them, after 660 ms, 60% stolen, 11% idle | Host 196 in Singapore: 6% of them, after 812 ms, 51% stolen, 10% idle | Host 44 in Frankfurt: 3% of them, after 1056 ms, 44% stolen, 7% idle | Host 39 in Frankfurt: 11% of them, after 24669 ms, 54% stolen, 2% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| 0 to 5% | 770 / 1005; 60.9%, 10% | 761 / 1019; 59.9%, 27% | 853 / 1221; 52.6%, 21% | 904 / 1314; 47.0%, 6% | 1467 / 3883; 47.1%, 0% |
| 5 to 15% | 763 / 1014; 21.9%, 6% | 753 / 1012; 23.9%, 11% | 855 / 1223; 18.7%, 6% | 927 / 1436; 34.7%, 33% | 1530 / 5386; 38.7%, 38% |
| 15 to 30% | 776 / 1008; 9.1%, 2% | 796 / 1068; 10.1%, 15% | 863 / 1240; 17.9%, 8% | 935 / 1363; 10.0%, 4% | 1531 / 4073; 9.1%, 1% |
| 30% or more | 844 / 1405; 8.1%, 80% | 820 / 1246; 6.1%, 46% | 954 / 1718; 10.8%, 62% | 1033 / 2254; 8.3%, 55% | 2024 / never; 5.0%, 59% |
