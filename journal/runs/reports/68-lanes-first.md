# Where the time went: steps

Validators: 1200. Hosts: 240. Seed: 1. Violations: 22.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| Offered a second | 3000 | 3000 | 10000 | 20000 | 30000 |
| Paid a second | 2626 | 3003 | 9637 | 17610 | 18516 |
| Without a receipt | 0 | 0 | 441 | 778 | 89805 |
| **The wait** | **853 / 1209** | **845 / 1436** | **946 / 3944** | **1330 / 23610** | **7127 / never** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 272 / 537 | 273 / 672 | 306 / 1352 | 453 / 2129 | 5305 / 17627 |
| A paid transfer, until its node reports the block | 573 / 731 | 559 / 928 | 630 / 2143 | 852 / 20237 | 1357 / 3879 |
| A paid transfer, until the receipt is verified | 4 / 49 | 4 / 83 | 8 / 515 | 21 / 2054 | 47 / 375 |
| The slowest 1%, until its block is cut | 511 / 706 | 589 / 926 | 1410 / 2167 | 2084 / 2585 | 18301 / 19613 |
| The slowest 1%, until its node reports the block | 753 / 1094 | 904 / 1230 | 2143 / 12395 | 20237 / 40318 | 907 / 33988 |
| The slowest 1%, until the receipt is verified | 23 / 291 | 11 / 199 | 858 / 1191 | 1125 / 1599 | 78 / 21594 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| Coded | 5, 5, 5 (1) | 8, 8, 8 (1) | 13, 13, 13 (1) | 32, 32, 32 (1) | 148, 148, 148 (1) |
| Proposed | 16, 16, 16 (1) | 16, 16, 16 (1) | 32, 32, 32 (1) | 73, 73, 73 (1) | 347, 347, 347 (1) |
| ProposalSeen | 103, 149, 384 (1200) | 88, 148, 452 (1200) | 103, 167, 1029 (1196) | 161, 215, 1863 (1195) | 488, 571, 5930 (1182) |
| Gathered | 570, 570, 570 (1) |  | 55586, 56807, 56807 (2) | 4640, 29426, 29955 (3) | 7829, 22135, 23868 (4) |
| Executing | 43, 119, 158 (1) | 0, 0, 0 (1199) | 1953, 2010, 9768 (1) | 7139, 8103, 8103 (2) | 17770, 20217, 29555 (3) |
| BlockValid | 112, 163, 548 (1200) | 90, 155, 555 (1200) | 115, 192, 2541 (1195) | 211, 404, 17838 (1195) | 709, 1166, 27650 (1160) |
| VotedToJustify | 156, 211, 412 (1191) | 152, 214, 441 (1191) | 165, 232, 514 (1171) | 224, 302, 638 (1102) | 640, 850, 1166 (942) |
| Justified | 286, 345, 529 (1200) | 274, 338, 537 (1200) | 305, 369, 16901 (1200) | 414, 479, 28177 (1200) | 1031, 1098, 24460 (1200) |
| Kept | 295, 354, 830 (1200) | 282, 348, 873 (1200) | 314, 378, 2589 (1195) | 423, 517, 19015 (1195) | 1055, 1222, 27825 (1160) |
| VotedToFinalize | 435, 487, 743 (1197) | 421, 481, 700 (1197) | 462, 527, 872 (1183) | 585, 656, 929 (1135) | 1199, 1245, 1530 (1088) |
| Final | 570, 614, 807 (1200) | 542, 603, 797 (1200) | 590, 659, 4234 (1198) | 740, 809, 10378 (1195) | 1374, 1436, 19754 (1192) |
| Reported | 577, 622, 988 (1200) | 549, 614, 1006 (1200) | 601, 671, 2589 (1195) | 751, 821, 19015 (1195) | 1392, 1453, 27825 (1160) |
| Between cuts, p50 / p99 | 309 / 623 | 292 / 600 | 318 / 1278 | 444 / 912 | 1062 / 2964 |
| Transfers, p50 / p99 | 894 / 1130 | 872 / 2084 | 3176 / 13074 | 8312 / 19728 | 27155 / 27185 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| computing | 16, 19, 27 | 16, 19, 25 | 26, 31, 39 | 38, 45, 54 | 42, 47, 55 |
| kernel | 15, 19, 26 | 13, 17, 21 | 18, 22, 33 | 25, 30, 40 | 28, 32, 43 |
| disk | 1, 2, 4 | 2, 3, 4 | 1, 2, 3 | 1, 1, 1 | 0, 0, 0 |
| idle | 63, 73, 79 | 63, 74, 79 | 46, 61, 67 | 29, 44, 56 | 20, 35, 45 |
| stolen | 4, 28, 65 | 5, 28, 67 | 5, 26, 54 | 4, 22, 42 | 6, 16, 42 |
| The lab's clients, ms a second | 15 (77) | 15 (75) | 22 (97) | 28 (94) | 28 (84) |
| They sent late, p50 / p99 ms | 1 / 18 | 1 / 15 | 1 / 36 | 1 / 60 | 1 / 704 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| **All threads run** | 193 (407) | 175 (388) | 268 (476) | 380 (569) | 419 (549) |
| `checker` runs | 27 (81) | 18 (44) | 49 (90) | 95 (145) | 117 (173) |
| `worker` runs | 30 (77) | 22 (68) | 51 (100) | 86 (148) | 98 (147) |
| `udp-receive` runs | 42 (86) | 42 (84) | 59 (103) | 71 (97) | 64 (102) |
| `core` runs | 49 (136) | 51 (109) | 52 (98) | 47 (121) | 35 (196) |
| `lab-delay` runs | 8.0 (67.4) | 8.5 (70.4) | 13 (87) | 21 (67) | 26 (74) |
| `lanes` runs | 4.4 (27.5) | 5.0 (30.6) | 7.6 (31.2) | 12 (45) | 20 (54) |
| `background` runs | 0.0 (2.5) | 0.1 (10.7) | 0.5 (10.5) | 3.9 (21.4) | 13 (25) |
| `api` runs | 7.1 (71.6) | 7.4 (72.8) | 9.7 (90.1) | 11 (94) | 13 (88) |
| `udp-send` runs | 3.3 (24.9) | 3.0 (28.9) | 5.7 (35.2) | 9.2 (28.6) | 12 (34) |
| `disk` runs | 4.6 (13.3) | 4.5 (11.2) | 6.0 (12.3) | 7.4 (12.6) | 5.6 (13.3) |
| `index` runs | 0.8 (3.2) | 0.8 (2.9) | 2.2 (4.1) | 6.6 (14.8) | 6.3 (12.7) |
| `greeter` runs | 3.0 (12.8) | 3.0 (10.4) | 2.9 (9.4) | 2.9 (10.8) | 2.9 (8.4) |
| `lab-gauges` runs | 2.5 (11.6) | 2.5 (7.6) | 2.4 (6.9) | 2.4 (8.0) | 2.4 (5.2) |
| `resolver` runs | 1.0 (7.3) | 1.0 (3.0) | 0.9 (2.6) | 0.9 (3.6) | 0.9 (2.7) |
| Threads too brief to name run | 11 | 5 | 5 | 5 | 4 |
| `checker` waits for a core | 20 (334) | 14 (251) | 65 (1211) | 243 (1577) | 611 (2184) |
| `api` waits for a core | 73 (1403) | 60 (1324) | 154 (1954) | 346 (2431) | 555 (2265) |
| `worker` waits for a core | 122 (915) | 97 (1124) | 248 (2291) | 472 (2804) | 484 (2125) |
| `udp-receive` waits for a core | 79 (503) | 72 (478) | 123 (829) | 220 (877) | 305 (847) |
| `core` waits for a core | 60 (455) | 57 (478) | 100 (817) | 167 (894) | 178 (869) |
| `lab-delay` waits for a core | 16 (167) | 14 (141) | 31 (386) | 68 (561) | 126 (371) |
| `lanes` waits for a core | 14 (164) | 14 (154) | 26 (414) | 60 (613) | 106 (512) |
| `udp-send` waits for a core | 9.0 (116.7) | 8.0 (102.6) | 19 (228) | 44 (288) | 84 (223) |
| `background` waits for a core | 0.1 (23.7) | 0.2 (12.8) | 1.1 (72.7) | 14 (94) | 80 (310) |
| `disk` waits for a core | 15 (122) | 15 (128) | 22 (158) | 32 (149) | 25 (97) |
| `index` waits for a core | 2.2 (28.4) | 2.3 (26.4) | 6.3 (34.1) | 19 (96) | 29 (98) |
| `greeter` waits for a core | 3.7 (62.0) | 3.3 (61.4) | 6.4 (162.0) | 11 (206) | 14 (115) |
| `lab-gauges` waits for a core | 2.3 (39.7) | 2.1 (42.2) | 4.1 (116.6) | 7.2 (137.1) | 11 (83) |
| `resolver` waits for a core | 2.6 (65.2) | 2.3 (42.1) | 4.0 (76.2) | 5.8 (75.0) | 7.7 (104.3) |
| `log` waits for a core | 1.6 (29.7) | 1.7 (18.0) | 2.3 (14.9) | 2.1 (11.0) | 0.8 (3.6) |
| Syncing: store | 73 (601) | 80 (669) | 91 (582) | 102 (662) | 63 (786) |
| Syncing: vote | 52 (293) | 57 (320) | 54 (181) | 45 (112) | 12 (34) |
| Job: assemble | 67 (360) | 40 (349) | 117 (662) | 266 (817) | 367 (854) |
| Job: serve | 0.0 (0.6) | 0.0 (0.4) | 0.7 (24.7) | 13 (74) | 61 (220) |
| Job: execute | 0.0 (1.2) | 0.0 (1.6) | 0.6 (303.1) | 3.4 (444.6) | 3.6 (291.2) |
| Job: rebuild | 0.0 (1.7) |  | 0.1 (53.9) | 1.0 (210.0) | 2.3 (328.2) |
| Job: other | 0.0 (7.3) | 0.2 (12.5) | 0.5 (41.7) | 0.9 (69.2) | 1.6 (239.0) |
| Step: tick | 1.5 (32.3) | 1.6 (22.6) | 8.1 (150.3) | 23 (291) | 35 (343) |
| Step: Certified | 22 (164) | 23 (135) | 30 (155) | 28 (145) | 15 (87) |
| Step: Held | 27 (145) | 29 (138) | 29 (140) | 29 (103) | 8.8 (35.0) |
| Step: Proposal | 18 (155) | 18 (105) | 22 (108) | 23 (120) | 11 (50) |
| Step: written | 13 (201) | 14 (170) | 14 (88) | 12 (68) | 6.6 (41.6) |
| Step: other | 1.3 (19.9) | 1.4 (16.8) | 2.8 (133.6) | 5.9 (308.5) | 11 (298) |
| Step: done | 4.9 (87.1) | 3.2 (42.0) | 4.2 (88.6) | 5.7 (29.8) | 4.1 (67.6) |
| Step: submit | 0.3 (11.0) | 0.3 (20.3) | 0.8 (51.2) | 1.6 (90.1) | 2.9 (77.0) |
| Step: Segment | 0.0 (17.3) | 0.0 (11.6) | 0.3 (52.4) | 0.6 (92.5) | 2.5 (212.3) |
| Step: Shard | 1.2 (20.8) | 1.3 (21.6) | 1.7 (16.8) | 2.4 (33.8) | 1.4 (10.2) |
| Step: Admitted |  |  | 0.2 (7.7) | 0.0 (0.0) | 1.2 (10.2) |
| Step: Call | 0.5 (47.4) | 0.6 (30.7) | 0.9 (47.0) | 1.1 (42.6) | 0.2 (9.1) |
| Step: Pong | 0.0 (2.5) | 0.1 (3.9) | 0.2 (9.7) | 0.8 (24.8) | 1.1 (24.3) |
| Step: Ping | 0.3 (8.6) | 0.2 (6.1) | 0.3 (7.5) | 0.5 (19.9) | 0.7 (40.9) |
| Step: AskChain | 0.0 (0.0) | 0.0 (0.1) | 0.0 (0.5) | 0.0 (0.4) | 0.6 (37.1) |
| The lab, on the core thread: copy_block | 2.2 (34.6) | 2.1 (26.5) | 5.4 (60.6) | 13 (77) | 18 (47) |
| Mbit/s sent | 3.6 (35.8) | 3.7 (25.2) | 10 (41) | 20 (54) | 27 (53) |
| Datagrams sent a second | 605 (8107) | 623 (5358) | 1384 (7787) | 2418 (10299) | 3054 (8694) |
| Mbit/s received | 3.6 (19.8) | 3.7 (14.3) | 10 (32) | 20 (57) | 27 (70) |
| Datagrams received a second | 603 (8103) | 623 (5168) | 1379 (5796) | 2403 (9709) | 3018 (7579) |
| Most memory, MB | 129 | 153 | 211 | 301 | 555 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| 1 | Host 71 in London: 25% of them, after 898 ms, 65% stolen, 4% idle | Host 71 in London: 27% of them, after 887 ms, 67% stolen, 5% idle | Host 50 in Frankfurt: 20% of them, after 1637 ms, 29% stolen, 7% idle | Host 133 in New York: 32% of them, after 9032 ms, 26% stolen, 3% idle | Host 207 in Tokyo: 17% of them, after 6895 ms, 42% stolen, 2% idle |
| 2 | Host 1 in Frankfurt: 20% of them, after 845 ms, 62% stolen, 6% idle | Host 196 in Singapore: 19% of them, after 802 ms, 53% stolen, 16% idle | Host 21 in Frankfurt: 15% of them, after 2000 ms, 40% stolen, 10% idle | Host 21 in Frankfurt: 28% of them, after 8651 ms, 41% stolen, 4% idle | Host 61 in London: 17% of them, after 8683 ms, 26% stolen, 4% idle |
| 3 | Host 207 in Tokyo: 15% of them, after 885 ms, 59% stolen, 8% idle | Host 207 in Tokyo: 14% of them, after 846 ms, 61% stolen, 8% idle | Host 196 in Singapore: 15% of them, after 1120 ms, 50% stolen, 8% idle | Host 50 in Frankfurt: 19% of them, after 7209 ms, 11% stolen, 5% idle | Host 70 in London: 15% of them, after 9427 ms, 30% stolen, 3% idle |
| 4 | Host 157 in Los Angeles: 7% of them, after 767 ms, 55% stolen, 10% idle | Host 1 in Frankfurt: 8% of them, after 808 ms, 58% stolen, 10% idle | Host 71 in London: 13% of them, after 1060 ms, 53% stolen, 5% idle | Host 222 in Tokyo: 9% of them, after 5049 ms, 18% stolen, 4% idle | Host 71 in London: 9% of them, after 11691 ms, 41% stolen, 2% idle |
| 5 | Host 222 in Tokyo: 6% of them, after 752 ms, 38% stolen, 11% idle | Host 150 in Los Angeles: 6% of them, after 829 ms, 44% stolen, 9% idle | Host 207 in Tokyo: 12% of them, after 1147 ms, 54% stolen, 5% idle | Host 207 in Tokyo: 7% of them, after 1569 ms, 42% stolen, 4% idle | Host 114 in New York: 8% of them, after 14479 ms, 35% stolen, 7% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| 0 to 5% | 840 / 1098; 50.3%, 0% | 831 / 1351; 50.6%, 27% | 922 / 1888; 51.9%, 0% | 1261 / 2232; 53.6%, 0% | 6631 / 19286; 33.2%, 1% |
| 5 to 15% | 826 / 1084; 20.1%, 0% | 827 / 1365; 20.2%, 12% | 915 / 1892; 20.2%, 0% | 1420 / 23795; 32.2%, 58% | 7474 / never; 57.1%, 88% |
| 15 to 30% | 851 / 1165; 14.9%, 7% | 841 / 1370; 14.9%, 8% | 1049 / 4616; 21.7%, 73% | 1441 / never; 11.8%, 35% | 7467 / never; 8.0%, 2% |
| 30% or more | 953 / 1366; 14.8%, 92% | 944 / 1618; 14.4%, 51% | 1046 / never; 6.1%, 26% | 2057 / never; 2.4%, 5% | never / never; 1.6%, 7% |
