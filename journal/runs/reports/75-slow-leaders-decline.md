# Where the time went: steps

Validators: 1200. Hosts: 240. Seed: 1. Violations: 3.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| Offered a second | 3000 | 10000 | 30000 | 30000 |
| Paid a second | 2698 | 9781 | 27478 | 29630 |
| Without a receipt | 0 | 0 | 0 | 0 |
| **The wait** | **724 / 987** | **756 / 1083** | **1092 / 2527** | **1059 / 2259** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 241 / 458 | 248 / 485 | 362 / 1105 | 349 / 858 |
| A paid transfer, until its node reports the block | 479 / 579 | 498 / 626 | 706 / 918 | 677 / 909 |
| A paid transfer, until the receipt is verified | 3 / 24 | 4 / 60 | 15 / 632 | 14 / 614 |
| The slowest 1%, until its block is cut | 461 / 551 | 577 / 658 | 1105 / 2612 | 1681 / 5430 |
| The slowest 1%, until its node reports the block | 549 / 848 | 494 / 823 | 790 / 790 | 738 / 899 |
| The slowest 1%, until the receipt is verified | 4 / 107 | 53 / 439 | 633 / 1585 | 818 / 2966 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| Coded |  |  | 22, 22, 22 (1) | 15, 15, 15 (1) |
| Proposed | 14, 14, 14 (1) | 15, 15, 15 (1) | 61, 61, 61 (1) | 42, 42, 42 (1) |
| ProposalSeen | 85, 136, 241 (1200) | 82, 140, 338 (1200) | 152, 205, 1393 (1199) | 142, 189, 2130 (1177) |
| Gathered |  | 1215, 1215, 1215 (1) | 4160, 32779, 32779 (2) | 15047, 25929, 25929 (7) |
| Executing | 109, 152, 202 (1199) | 1242, 1242, 1242 (1) | 16789, 36013, 36013 (3) | 25344, 27238, 27238 (5) |
| BlockValid | 101, 149, 328 (1200) | 101, 160, 651 (1200) | 195, 322, 25563 (1200) | 170, 255, 27721 (1176) |
| VotedToJustify | 129, 178, 294 (1194) | 133, 191, 348 (1189) | 197, 281, 471 (1131) | 189, 250, 438 (1143) |
| Justified | 236, 291, 360 (1200) | 248, 308, 492 (1200) | 366, 423, 1978 (1200) | 347, 408, 16789 (1200) |
| Kept | 244, 298, 586 (1200) | 256, 318, 901 (1200) | 377, 438, 27514 (1200) | 360, 419, 27769 (1177) |
| VotedToFinalize | 363, 416, 541 (1199) | 376, 442, 614 (1195) | 518, 587, 803 (1157) | 514, 574, 753 (1165) |
| Final | 468, 517, 594 (1200) | 485, 549, 735 (1200) | 677, 740, 2312 (1199) | 655, 718, 12918 (1184) |
| Reported | 473, 523, 759 (1200) | 491, 556, 1018 (1200) | 686, 750, 27514 (1200) | 667, 727, 27769 (1177) |
| Between cuts, p50 / p99 | 261 / 436 | 265 / 350 | 383 / 490 | 369 / 502 |
| Transfers, p50 / p99 | 798 / 996 | 2694 / 3443 | 11637 / 14260 | 11026 / 17089 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| computing | 12, 15, 19 | 18, 22, 31 | 33, 42, 48 | 34, 42, 48 |
| kernel | 12, 17, 24 | 17, 22, 28 | 31, 36, 41 | 29, 35, 39 |
| disk | 2, 3, 5 | 2, 2, 3 | 1, 1, 1 | 1, 1, 1 |
| idle | 71, 79, 82 | 59, 69, 74 | 30, 42, 58 | 29, 42, 55 |
| stolen | 2, 15, 61 | 3, 19, 60 | 4, 12, 46 | 4, 15, 37 |
| The lab's clients, ms a second | 18 (58) | 28 (95) | 42 (155) | 44 (134) |
| They sent late, p50 / p99 ms | 1 / 9 | 1 / 18 | 1 / 104 | 1 / 176 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| **All threads run** | 138 (359) | 190 (474) | 352 (556) | 346 (520) |
| `checker` runs | 15 (36) | 33 (77) | 100 (164) | 97 (150) |
| `worker` runs | 14 (40) | 23 (50) | 68 (113) | 51 (85) |
| `udp-receive` runs | 25 (97) | 35 (112) | 56 (110) | 59 (106) |
| `core` runs | 49 (134) | 49 (120) | 41 (94) | 44 (167) |
| `udp-send` runs | 12 (103) | 18 (97) | 35 (114) | 38 (120) |
| `api` runs | 6.7 (63.8) | 9.4 (90.4) | 13 (55) | 13 (33) |
| `disk` runs | 4.1 (12.0) | 6.0 (13.7) | 9.4 (17.9) | 8.8 (14.2) |
| `index` runs | 0.7 (3.4) | 1.7 (4.3) | 6.6 (18.1) | 8.9 (14.4) |
| `lab-copier` runs | 1.0 (4.8) | 1.9 (6.0) | 5.3 (12.6) | 5.0 (8.8) |
| `lanes` runs | 2.8 (26.5) | 3.1 (36.4) | 4.7 (36.3) | 5.2 (34.1) |
| `background` runs | 0.0 (0.4) | 0.0 (0.7) | 0.8 (9.6) | 4.4 (21.9) |
| `greeter` runs | 2.3 (7.1) | 2.2 (5.7) | 2.1 (7.5) | 2.1 (3.7) |
| `freeing` runs | 0.8 (3.2) | 1.5 (4.6) | 1.7 (5.2) | 1.6 (3.3) |
| `resolver` runs | 1.0 (8.6) | 1.0 (3.5) | 1.0 (3.4) | 1.0 (2.0) |
| `confirming` runs | 0.9 (4.1) | 0.9 (4.1) | 0.7 (1.9) | 0.7 (1.5) |
| `lab-gauges` runs | 0.7 (2.8) | 0.6 (2.4) | 0.6 (2.9) | 0.6 (1.3) |
| Threads too brief to name run | 3 | 3 | 6 | 5 |
| `checker` waits for a core | 10 (229) | 34 (996) | 366 (2405) | 334 (1792) |
| `api` waits for a core | 40 (502) | 79 (730) | 337 (1132) | 334 (886) |
| `worker` waits for a core | 11 (125) | 26 (300) | 172 (1139) | 171 (998) |
| `core` waits for a core | 43 (403) | 67 (599) | 149 (730) | 163 (870) |
| `udp-receive` waits for a core | 30 (302) | 45 (465) | 142 (790) | 156 (854) |
| `udp-send` waits for a core | 13 (229) | 24 (254) | 94 (459) | 105 (417) |
| `disk` waits for a core | 12 (110) | 18 (167) | 38 (261) | 37 (134) |
| `lanes` waits for a core | 9.4 (94.6) | 12 (130) | 30 (544) | 31 (437) |
| `index` waits for a core | 1.6 (15.1) | 3.7 (36.8) | 18 (103) | 22 (93) |
| `lab-copier` waits for a core | 1.9 (22.3) | 4.2 (51.6) | 20 (150) | 19 (85) |
| `background` waits for a core | 0.0 (1.6) | 0.1 (19.8) | 2.2 (68.2) | 15 (171) |
| `greeter` waits for a core | 2.5 (47.4) | 4.3 (79.7) | 11 (122) | 11 (75) |
| `confirming` waits for a core | 5.7 (61.9) | 8.1 (89.7) | 8.6 (67.1) | 8.4 (36.8) |
| `resolver` waits for a core | 1.4 (37.9) | 2.4 (59.2) | 6.0 (79.3) | 5.8 (44.7) |
| `freeing` waits for a core | 1.6 (19.7) | 3.2 (38.9) | 5.9 (69.2) | 5.4 (19.3) |
| `lab-gauges` waits for a core | 1.0 (21.5) | 1.6 (45.3) | 4.0 (65.6) | 3.9 (31.6) |
| `log` waits for a core | 1.2 (13.8) | 1.8 (24.3) | 2.1 (21.0) | 1.8 (9.2) |
| `signatures` waits for a core | 0.0 (16.5) | 0.1 (28.8) | 1.1 (147.2) | 1.0 (137.0) |
| Times a second that `core` gets a core | 161 (1143) | 181 (620) | 225 (622) | 247 (499) |
| Times a second that `udp-receive` gets a core | 160 (1096) | 166 (886) | 259 (1029) | 290 (1059) |
| Times a second that `udp-send` gets a core | 107 (1151) | 160 (1283) | 389 (2218) | 405 (2595) |
| Times a second that `lanes` gets a core | 40 (552) | 39 (584) | 51 (559) | 51 (619) |
| Times a second that `api` gets a core | 131 (793) | 173 (1171) | 235 (666) | 240 (565) |
| Syncing: store | 67 (536) | 78 (606) | 97 (590) | 100 (707) |
| Syncing: vote | 48 (273) | 52 (238) | 49 (131) | 53 (149) |
| Job: assemble | 21 (128) | 44 (318) | 233 (891) | 173 (557) |
| Job: serve | 0.0 (0.2) | 0.0 (1.3) | 2.2 (74.8) | 13 (55) |
| Job: other | 0.0 (1.6) | 0.0 (9.2) | 0.1 (20.4) | 1.8 (199.2) |
| Job: execute | 0.0 (2.9) | 0.0 (13.2) | 0.1 (125.4) | 0.9 (137.5) |
| Job: rebuild |  | 0.0 (0.2) | 0.2 (86.3) | 0.9 (90.3) |
| Step: Certified | 20 (132) | 23 (172) | 31 (254) | 30 (115) |
| Step: Held | 25 (139) | 28 (137) | 30 (115) | 30 (91) |
| Step: Proposal | 14 (92) | 16 (115) | 24 (159) | 23 (77) |
| Step: written | 12 (114) | 13 (136) | 12 (45) | 13 (51) |
| Step: other | 1.1 (12.3) | 1.9 (17.6) | 6.0 (82.7) | 9.0 (227.9) |
| Step: done | 5.5 (74.6) | 6.2 (49.2) | 5.7 (30.4) | 6.5 (52.0) |
| Step: tick | 0.3 (5.7) | 0.5 (15.2) | 1.9 (108.9) | 6.2 (263.4) |
| Step: Segment | 0.0 (0.5) | 0.0 (14.9) | 0.3 (44.0) | 2.9 (213.5) |
| Step: submit | 0.2 (6.4) | 0.6 (10.3) | 1.8 (9.6) | 1.8 (6.0) |
| Step: Shard |  | 0.0 (0.0) | 1.4 (22.8) | 1.6 (20.3) |
| Step: Call | 0.2 (15.5) | 0.5 (41.7) | 1.0 (72.1) | 0.6 (19.2) |
| Step: Ping | 0.2 (3.8) | 0.2 (7.1) | 0.3 (21.6) | 0.5 (24.0) |
| Mbit/s sent | 3.7 (53.5) | 10 (34) | 29 (66) | 30 (75) |
| Datagrams sent a second | 613 (12097) | 1355 (6921) | 3304 (10378) | 3463 (12453) |
| Mbit/s received | 3.7 (29.6) | 10 (20) | 29 (70) | 29 (89) |
| Datagrams received a second | 612 (12403) | 1355 (6123) | 3280 (9103) | 3377 (11654) |
| Most memory, MB | 131 | 202 | 253 | 500 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| 1 | Host 192 in Singapore: 19% of them, after 630 ms, 52% stolen, 15% idle | Host 55 in Frankfurt: 25% of them, after 835 ms, 50% stolen, 6% idle | Host 192 in Singapore: 25% of them, after 7823 ms, 38% stolen, 3% idle | Host 22 in Frankfurt: 16% of them, after 23859 ms, 32% stolen, 2% idle |
| 2 | Host 55 in Frankfurt: 15% of them, after 666 ms, 55% stolen, 10% idle | Host 141 in New York: 20% of them, after 753 ms, 58% stolen, 5% idle | Host 55 in Frankfurt: 23% of them, after 14839 ms, 46% stolen, 3% idle | Host 124 in New York: 12% of them, after 17016 ms, 23% stolen, 3% idle |
| 3 | Host 185 in Singapore: 11% of them, after 569 ms, 38% stolen, 30% idle | Host 124 in New York: 12% of them, after 696 ms, 60% stolen, 6% idle | Host 141 in New York: 19% of them, after 9784 ms, 43% stolen, 2% idle | Host 113 in New York: 9% of them, after 10497 ms, 21% stolen, 3% idle |
| 4 | Host 124 in New York: 11% of them, after 664 ms, 61% stolen, 10% idle | Host 22 in Frankfurt: 9% of them, after 681 ms, 52% stolen, 11% idle | Host 124 in New York: 18% of them, after 5870 ms, 45% stolen, 3% idle | Host 192 in Singapore: 8% of them, after 13378 ms, 26% stolen, 2% idle |
| 5 | Host 22 in Frankfurt: 10% of them, after 634 ms, 55% stolen, 11% idle | Host 192 in Singapore: 9% of them, after 675 ms, 34% stolen, 22% idle | Host 22 in Frankfurt: 12% of them, after 8658 ms, 40% stolen, 4% idle | Host 55 in Frankfurt: 8% of them, after 14818 ms, 35% stolen, 2% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| 0 to 5% | 715 / 957; 62.7%, 31% | 746 / 1005; 47.7%, 7% | 1063 / 1605; 51.1%, 0% | 1042 / 1480; 53.3%, 0% |
| 5 to 15% | 730 / 982; 25.4%, 21% | 759 / 1131; 36.3%, 70% | 1093 / 1685; 36.4%, 0% | 1071 / 1703; 36.2%, 0% |
| 15 to 30% | 759 / 1013; 7.0%, 11% | 766 / 1039; 9.4%, 4% | 1306 / 2554; 9.3%, 84% | 1070 / 1594; 7.1%, 0% |
| 30% or more | 780 / 1143; 5.0%, 35% | 800 / 1193; 6.6%, 17% | 1260 / 3599; 3.2%, 15% | 1314 / 7048; 3.4%, 99% |
