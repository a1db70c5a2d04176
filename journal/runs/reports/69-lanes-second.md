# Where the time went: steps

Validators: 1200. Hosts: 240. Seed: 1. Violations: 11.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| Offered a second | 3000 | 3000 | 10000 | 20000 | 30000 |
| Paid a second | 2554 | 2926 | 9559 | 14141 | 12765 |
| Without a receipt | 0 | 0 | 544 | 4311 | 345668 |
| **The wait** | **990 / 1488** | **1058 / 2137** | **1343 / 7125** | **2414 / never** | **23292 / never** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 305 / 610 | 359 / 1367 | 472 / 1741 | 893 / 2178 | 10337 / 29463 |
| A paid transfer, until its node reports the block | 667 / 951 | 689 / 1080 | 854 / 4661 | 1382 / 11157 | 1985 / 6676 |
| A paid transfer, until the receipt is verified | 4 / 70 | 5 / 78 | 12 / 212 | 43 / 849 | 44 / 669 |
| The slowest 1%, until its block is cut | 582 / 1129 | 1391 / 1617 | 1293 / 4839 | 1780 / 7446 | 30152 / 31130 |
| The slowest 1%, until its node reports the block | 1040 / 1715 | 808 / 2636 | 8155 / 52820 | 15559 / 47765 | 1784 / 31754 |
| The slowest 1%, until the receipt is verified | 43 / 347 | 26 / 316 | 51 / 46476 | 113 / 43732 | 275 / 15944 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| Coded | 5, 5, 5 (1) | 8, 8, 8 (1) | 23, 23, 23 (1) | 57, 57, 57 (1) | 172, 172, 172 (1) |
| Proposed | 15, 15, 15 (1) | 20, 20, 20 (1) | 77, 77, 77 (1) | 251, 251, 251 (1) | 431, 431, 431 (1) |
| ProposalSeen | 91, 154, 591 (1200) | 114, 174, 654 (1200) | 163, 245, 2346 (1194) | 371, 451, 7248 (1191) | 585, 935, 7480 (1180) |
| Gathered |  |  | 3810, 7209, 8117 (9) | 4721, 42258, 45163 (7) | 5123, 24286, 31737 (13) |
| Executing | 91, 133, 284 (1199) | 0, 0, 48 (9) | 8768, 11771, 13374 (9) | 10812, 43298, 46998 (9) | 8581, 24062, 28699 (13) |
| BlockValid | 113, 203, 951 (1200) | 139, 232, 882 (1200) | 184, 426, 19897 (1200) | 498, 1178, 46499 (1176) | 819, 2039, 28711 (1139) |
| VotedToJustify | 188, 258, 558 (1169) | 184, 253, 580 (1168) | 219, 306, 719 (1088) | 448, 650, 994 (927) | 752, 1179, 1980 (915) |
| Justified | 319, 386, 818 (1200) | 335, 398, 793 (1200) | 420, 497, 4135 (1200) | 797, 898, 17932 (1200) | 1420, 1734, 23072 (1200) |
| Kept | 333, 419, 1396 (1200) | 346, 448, 1346 (1200) | 435, 623, 20199 (1200) | 822, 1394, 46528 (1176) | 1455, 2147, 28779 (1139) |
| VotedToFinalize | 493, 566, 999 (1189) | 518, 585, 924 (1187) | 620, 697, 1301 (1128) | 1019, 1102, 1714 (1035) | 1712, 1802, 2695 (1011) |
| Final | 638, 705, 1085 (1200) | 659, 730, 1053 (1200) | 802, 879, 4088 (1196) | 1244, 1333, 17032 (1192) | 1944, 2134, 22601 (1191) |
| Reported | 650, 725, 1515 (1200) | 667, 760, 1523 (1200) | 813, 930, 20199 (1200) | 1264, 1510, 46528 (1176) | 1971, 2297, 28779 (1139) |
| Between cuts, p50 / p99 | 357 / 625 | 355 / 1371 | 437 / 1545 | 982 / 1758 | 1595 / 4389 |
| Transfers, p50 / p99 | 976 / 1331 | 1062 / 4257 | 4546 / 15309 | 19500 / 27175 | 27117 / 27175 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| computing | 14, 17, 22 | 15, 17, 22 | 24, 30, 37 | 36, 43, 51 | 37, 42, 47 |
| kernel | 15, 20, 24 | 14, 18, 25 | 20, 24, 32 | 28, 33, 38 | 36, 38, 41 |
| disk | 2, 2, 6 | 2, 3, 8 | 1, 1, 3 | 0, 1, 1 | 0, 0, 0 |
| idle | 56, 72, 80 | 56, 72, 81 | 39, 56, 69 | 20, 37, 53 | 10, 20, 37 |
| stolen | 12, 51, 72 | 11, 54, 72 | 10, 46, 67 | 9, 38, 70 | 12, 32, 56 |
| The lab's clients, ms a second | 17 (71) | 16 (70) | 22 (104) | 24 (103) | 30 (102) |
| They sent late, p50 / p99 ms | 1 / 18 | 1 / 18 | 1 / 36 | 1 / 176 | 2 / 480 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| **All threads run** | 191 (380) | 180 (362) | 281 (495) | 389 (570) | 384 (527) |
| `checker` runs | 26 (68) | 22 (60) | 58 (105) | 106 (151) | 95 (152) |
| `worker` runs | 29 (81) | 21 (56) | 51 (92) | 88 (136) | 72 (138) |
| `udp-receive` runs | 46 (88) | 48 (92) | 69 (120) | 73 (100) | 60 (84) |
| `core` runs | 47 (128) | 44 (92) | 39 (113) | 34 (119) | 35 (176) |
| `lab-delay` runs | 9.9 (67.7) | 11 (72) | 17 (97) | 26 (95) | 37 (81) |
| `background` runs | 0.0 (2.8) | 0.2 (18.1) | 2.5 (20.7) | 9.2 (29.6) | 22 (43) |
| `udp-send` runs | 3.8 (28.8) | 3.8 (30.5) | 7.2 (39.4) | 11 (43) | 18 (36) |
| `api` runs | 8.3 (103.5) | 8.5 (105.4) | 10 (125) | 11 (83) | 12 (62) |
| `lanes` runs | 3.0 (26.6) | 3.4 (26.0) | 4.1 (41.2) | 6.0 (58.2) | 12 (52) |
| `disk` runs | 4.1 (18.4) | 3.8 (9.0) | 5.2 (9.8) | 5.8 (15.1) | 4.1 (11.4) |
| `index` runs | 0.8 (4.3) | 0.8 (3.7) | 2.1 (6.3) | 3.9 (15.1) | 4.8 (9.4) |
| `greeter` runs | 3.7 (15.7) | 3.7 (13.1) | 3.5 (13.0) | 3.4 (10.8) | 3.3 (7.8) |
| `lab-gauges` runs | 2.4 (11.6) | 2.5 (8.1) | 2.5 (6.2) | 2.7 (8.3) | 2.7 (6.4) |
| `freeing` runs | 1.1 (6.2) | 1.6 (8.6) | 1.8 (5.9) | 1.2 (4.7) | 0.6 (1.9) |
| `resolver` runs | 1.2 (6.0) | 1.2 (4.7) | 1.1 (4.2) | 1.0 (5.3) | 1.0 (3.5) |
| `confirming` runs | 0.8 (5.5) | 0.7 (3.1) | 0.5 (1.9) | 0.3 (2.6) | 0.2 (1.5) |
| Threads too brief to name run | 3 | 4 | 5 | 7 | 4 |
| `checker` waits for a core | 43 (651) | 36 (422) | 200 (1865) | 638 (2635) | 1209 (2655) |
| `api` waits for a core | 108 (1073) | 105 (1015) | 254 (1985) | 526 (2075) | 1067 (2319) |
| `worker` waits for a core | 35 (300) | 26 (170) | 137 (2439) | 505 (5895) | 643 (4151) |
| `udp-receive` waits for a core | 109 (555) | 112 (496) | 190 (747) | 310 (888) | 517 (862) |
| `lab-delay` waits for a core | 26 (283) | 29 (324) | 57 (388) | 114 (469) | 336 (580) |
| `core` waits for a core | 79 (497) | 78 (407) | 134 (773) | 193 (914) | 312 (883) |
| `udp-send` waits for a core | 17 (220) | 18 (228) | 39 (315) | 78 (329) | 212 (401) |
| `background` waits for a core | 0.1 (23.6) | 0.5 (15.9) | 5.4 (121.1) | 41 (282) | 185 (430) |
| `lanes` waits for a core | 21 (231) | 20 (178) | 37 (639) | 64 (836) | 153 (630) |
| `greeter` waits for a core | 9.6 (137.1) | 10 (151) | 17 (273) | 24 (466) | 41 (226) |
| `disk` waits for a core | 20 (173) | 20 (135) | 27 (176) | 31 (210) | 35 (123) |
| `index` waits for a core | 2.7 (55.3) | 2.6 (21.7) | 7.4 (62.5) | 18 (130) | 31 (132) |
| `lab-gauges` waits for a core | 4.4 (112.3) | 4.6 (59.2) | 8.9 (131.2) | 14 (268) | 24 (119) |
| `resolver` waits for a core | 5.2 (90.0) | 4.9 (64.0) | 8.3 (147.6) | 11 (250) | 17 (115) |
| `confirming` waits for a core | 10 (125) | 9.8 (95.2) | 9.2 (46.2) | 5.1 (49.8) | 2.9 (20.6) |
| `freeing` waits for a core | 3.0 (74.7) | 3.7 (52.4) | 6.1 (82.3) | 5.3 (85.1) | 4.3 (55.7) |
| `log` waits for a core | 2.2 (60.0) | 2.0 (21.3) | 2.2 (23.8) | 1.4 (20.7) | 0.9 (17.0) |
| `audit` waits for a core | 0.2 (18.3) | 0.2 (6.1) | 0.4 (15.5) | 0.8 (67.1) | 1.1 (153.3) |
| `porter` waits for a core | 0.2 (22.7) | 0.2 (8.3) | 0.3 (20.0) | 0.5 (29.8) | 1.0 (184.6) |
| Syncing: store | 103 (818) | 111 (699) | 118 (740) | 94 (871) | 91 (726) |
| Syncing: vote | 63 (354) | 56 (231) | 40 (141) | 22 (86) | 15 (68) |
| Job: assemble | 63 (320) | 46 (211) | 160 (731) | 319 (844) | 393 (878) |
| Job: serve | 0.0 (3.7) | 0.0 (2.1) | 4.8 (46.2) | 36 (195) | 152 (396) |
| Job: rebuild |  |  | 1.1 (146.4) | 2.9 (326.3) | 16 (209) |
| Job: execute | 0.0 (4.1) | 0.0 (1.4) | 3.8 (411.4) | 11 (937) | 15 (705) |
| Job: other | 0.0 (23.3) | 0.3 (24.5) | 0.7 (44.1) | 1.4 (193.4) | 1.2 (149.4) |
| Step: tick | 1.4 (62.0) | 1.5 (13.1) | 7.3 (119.6) | 18 (254) | 36 (365) |
| Step: Held | 35 (164) | 31 (124) | 25 (110) | 16 (102) | 10 (46) |
| Step: Certified | 25 (158) | 25 (155) | 29 (181) | 25 (159) | 20 (79) |
| Step: Proposal | 21 (167) | 18 (95) | 22 (140) | 22 (149) | 22 (71) |
| Step: written | 18 (215) | 17 (117) | 13 (79) | 11 (174) | 8.1 (75.4) |
| Step: other | 1.4 (46.9) | 1.3 (14.5) | 3.7 (68.1) | 7.5 (198.8) | 16 (297) |
| Step: done | 8.6 (103.5) | 8.1 (55.4) | 4.8 (39.0) | 4.4 (52.6) | 7.6 (50.8) |
| Step: submit | 0.3 (19.2) | 0.3 (18.8) | 1.0 (23.8) | 2.3 (58.2) | 4.6 (102.3) |
| Step: Shard |  | 0.0 (7.0) | 0.8 (32.5) | 1.0 (43.0) | 4.4 (30.9) |
| Step: Segment | 0.0 (15.8) | 0.0 (9.1) | 1.4 (116.5) | 3.3 (230.1) | 4.3 (99.1) |
| Step: Admitted |  | 0.2 (4.8) | 1.0 (21.1) | 1.6 (40.3) | 2.2 (50.2) |
| Step: Skip | 0.0 (0.0) | 0.0 (6.5) | 0.5 (38.5) | 0.8 (32.0) | 1.7 (28.7) |
| Step: Pong | 0.0 (4.2) | 0.5 (9.4) | 0.7 (30.6) | 0.7 (65.3) | 1.5 (31.7) |
| Step: AskChain | 0.0 (0.1) | 0.0 (1.0) | 0.0 (1.5) | 0.3 (17.7) | 1.4 (30.3) |
| Step: Ping | 0.3 (14.9) | 0.3 (16.1) | 0.5 (17.2) | 0.6 (25.4) | 1.2 (42.9) |
| Step: Call | 0.9 (45.2) | 0.7 (15.6) | 0.6 (38.2) | 0.8 (28.7) | 0.6 (16.1) |
| Step: AskBodies | 0.0 (0.0) | 0.0 (0.0) | 0.1 (1.2) | 0.3 (5.8) | 0.8 (19.2) |
| The lab, on the core thread: copy_block | 2.7 (37.8) | 2.6 (27.5) | 8.3 (59.0) | 22 (130) | 19 (78) |
| Mbit/s sent | 3.7 (28.1) | 3.9 (20.2) | 12 (45) | 23 (71) | 37 (75) |
| Datagrams sent a second | 621 (6382) | 689 (4279) | 1612 (8359) | 2728 (12069) | 4135 (11152) |
| Mbit/s received | 3.7 (15.9) | 3.9 (11.9) | 12 (32) | 23 (56) | 36 (123) |
| Datagrams received a second | 620 (6320) | 689 (4047) | 1608 (6392) | 2684 (6342) | 4035 (11675) |
| Most memory, MB | 111 | 139 | 226 | 312 | 569 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| 1 | Host 21 in Frankfurt: 26% of them, after 1208 ms, 72% stolen, 4% idle | Host 21 in Frankfurt: 17% of them, after 1364 ms, 68% stolen, 6% idle | Host 164 in Los Angeles: 34% of them, after 12367 ms, 67% stolen, 2% idle | Host 164 in Los Angeles: 25% of them, after 42746 ms, 57% stolen, 2% idle | Host 121 in New York: 15% of them, after 12606 ms, 38% stolen, 2% idle |
| 2 | Host 16 in Frankfurt: 15% of them, after 1204 ms, 70% stolen, 4% idle | Host 164 in Los Angeles: 17% of them, after 1414 ms, 72% stolen, 4% idle | Host 43 in Frankfurt: 29% of them, after 12355 ms, 64% stolen, 2% idle | Host 231 in Sydney: 18% of them, after 17752 ms, 48% stolen, 3% idle | Host 42 in Frankfurt: 14% of them, after 10716 ms, 33% stolen, 3% idle |
| 3 | Host 89 in London: 13% of them, after 1261 ms, 64% stolen, 7% idle | Host 16 in Frankfurt: 7% of them, after 1173 ms, 65% stolen, 7% idle | Host 35 in Frankfurt: 10% of them, after 11365 ms, 58% stolen, 3% idle | Host 132 in New York: 12% of them, after 40014 ms, 64% stolen, 2% idle | Host 21 in Frankfurt: 10% of them, after 11908 ms, 32% stolen, 3% idle |
| 4 | Host 154 in Los Angeles: 12% of them, after 1174 ms, 67% stolen, 5% idle | Host 12 in Frankfurt: 6% of them, after 1135 ms, 63% stolen, 10% idle | Host 210 in Tokyo: 7% of them, after 9871 ms, 53% stolen, 3% idle | Host 235 in Sydney: 11% of them, after 17198 ms, 49% stolen, 2% idle | Host 80 in London: 10% of them, after 12142 ms, 42% stolen, 2% idle |
| 5 | Host 164 in Los Angeles: 9% of them, after 1146 ms, 66% stolen, 6% idle | Host 235 in Sydney: 6% of them, after 1168 ms, 61% stolen, 6% idle | Host 132 in New York: 4% of them, after 35079 ms, 48% stolen, 10% idle | Host 35 in Frankfurt: 10% of them, after 39113 ms, 53% stolen, 3% idle | Host 83 in London: 10% of them, after 13069 ms, 34% stolen, 3% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| 0 to 5% | 957 / 1228; 32.8%, 0% | 1022 / 2054; 28.2%, 7% | 1274 / 2505; 32.0%, 0% | 2226 / 3494; 28.6%, 0% | 15197 / never; 1.1%, 0% |
| 5 to 15% | 956 / 1243; 14.1%, 0% | 1035 / 2088; 16.8%, 9% | 1286 / 2606; 22.3%, 0% | 2446 / 4039; 35.1%, 0% | 20816 / never; 60.2%, 55% |
| 15 to 30% | 986 / 1285; 25.3%, 0% | 1045 / 2103; 29.2%, 21% | 1342 / 2886; 23.6%, 0% | 2335 / 4594; 20.2%, 0% | 20422 / never; 21.8%, 18% |
| 30% or more | 1054 / 1838; 27.8%, 98% | 1142 / 2352; 25.8%, 62% | 1567 / never; 22.1%, 100% | 3173 / never; 16.2%, 99% | never / never; 16.8%, 25% |
