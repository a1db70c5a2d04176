# Where the time went: burst

Validators: 1200. Hosts: 240. Seed: 1. Violations: 0.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 45,000 | the next 5 s | after |
|---|---|---|---|---|
| Offered a second | 10000 | 45000 | 10000 | 10000 |
| Paid a second | 9316 | 37123 | 33874 | 16188 |
| Without a receipt | 0 | 0 | 0 | 0 |
| **The wait** | **781 / 1233** | **2150 / 13966** | **3137 / 10670** | **889 / 5530** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 270 / 627 | 1186 / 13094 | 2207 / 9853 | 366 / 4912 |
| A paid transfer, until its node reports the block | 516 / 731 | 904 / 1296 | 884 / 1166 | 521 / 1023 |
| A paid transfer, until the receipt is verified | 0 / 31 | 14 / 120 | 13 / 102 | 0 / 60 |
| The slowest 1%, until its block is cut | 652 / 805 | 13570 / 15761 | 10112 / 10446 | 5388 / 6004 |
| The slowest 1%, until its node reports the block | 631 / 1084 | 953 / 1131 | 812 / 816 | 571 / 799 |
| The slowest 1%, until the receipt is verified | 0 / 113 | 18 / 104 | 69 / 174 | 26 / 95 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 45,000 | the next 5 s | after |
|---|---|---|---|---|
| Coded | 4, 4, 4 (1) | 58, 58, 58 (1) | 80, 80, 80 (1) | 8, 8, 8 (1) |
| Proposed | 12, 12, 12 (1) | 149, 149, 149 (1) | 183, 183, 183 (1) | 16, 16, 16 (1) |
| ProposalSeen | 74, 139, 266 (1200) | 289, 346, 2032 (1195) | 366, 437, 2369 (1191) | 109, 158, 869 (1185) |
| Gathered |  | 36523, 45545, 45545 (3) | 16841, 35740, 35740 (3) | 5804, 23524, 23766 (7) |
| Executing | 85, 110, 202 (1199) | 38880, 47491, 47491 (3) | 16962, 35767, 35767 (3) | 9780, 23771, 23771 (7) |
| BlockValid | 90, 161, 407 (1200) | 337, 501, 45630 (1194) | 414, 560, 35837 (1185) | 122, 178, 23783 (1187) |
| VotedToJustify | 142, 194, 357 (1196) | 327, 425, 643 (1109) | 408, 486, 706 (1111) | 148, 191, 423 (1165) |
| Justified | 252, 315, 456 (1200) | 517, 576, 6709 (1200) | 580, 656, 20253 (1200) | 258, 319, 10095 (1200) |
| Kept | 261, 322, 682 (1200) | 534, 615, 45670 (1194) | 600, 685, 35852 (1185) | 267, 327, 23786 (1187) |
| VotedToFinalize | 381, 441, 607 (1199) | 719, 771, 1172 (1167) | 784, 852, 1168 (1158) | 387, 440, 673 (1170) |
| Final | 491, 553, 703 (1200) | 890, 940, 5355 (1198) | 960, 1018, 14565 (1195) | 500, 552, 7805 (1190) |
| Reported | 497, 561, 860 (1200) | 902, 962, 45670 (1194) | 975, 1033, 35852 (1185) | 505, 560, 23786 (1187) |
| Between cuts, p50 / p99 | 271 / 630 | 544 / 1059 | 615 / 1131 | 281 / 1051 |
| Transfers, p50 / p99 | 2804 / 5356 | 26786 / 27211 | 26557 / 27186 | 2838 / 27155 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 45,000 | the next 5 s | after |
|---|---|---|---|---|
| computing | 15, 17, 22 | 38, 43, 48 | 36, 41, 46 | 24, 28, 52 |
| kernel | 15, 20, 23 | 29, 35, 38 | 30, 38, 45 | 20, 27, 38 |
| disk | 1, 2, 5 | 0, 0, 1 | 0, 0, 1 | 1, 1, 2 |
| idle | 62, 73, 92 | 24, 39, 76 | 25, 44, 81 | 48, 61, 90 |
| stolen | 5, 27, 65 | 6, 19, 50 | 6, 18, 56 | 4, 18, 59 |
| The lab's clients, ms a second | 12 (178) | 27 (525) | 26 (757) | 15 (347) |
| They sent late, p50 / p99 ms | 1 / 5 | 0 / 26 | 0 / 11 | 1 / 13 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 45,000 | the next 5 s | after |
|---|---|---|---|---|
| **All threads run** | 165 (347) | 372 (551) | 361 (599) | 245 (650) |
| `checker` runs | 29 (72) | 118 (158) | 106 (166) | 47 (90) |
| `worker` runs | 21 (45) | 65 (92) | 48 (120) | 31 (82) |
| `udp-receive` runs | 27 (81) | 59 (120) | 65 (142) | 43 (117) |
| `udp-send` runs | 18 (95) | 44 (111) | 50 (126) | 30 (97) |
| `core` runs | 43 (98) | 32 (108) | 31 (230) | 46 (291) |
| `api` runs | 8.8 (59.4) | 16 (60) | 13 (61) | 8.5 (46.9) |
| `lanes` runs | 2.9 (30.0) | 9.6 (48.3) | 13 (70) | 8.3 (35.5) |
| `background` runs | 0.0 (0.5) | 2.2 (5.8) | 6.5 (38.4) | 10 (24) |
| `index` runs | 1.5 (4.6) | 7.7 (10.6) | 8.6 (26.0) | 4.0 (8.1) |
| `disk` runs | 4.1 (8.5) | 6.5 (9.9) | 7.8 (27.1) | 5.4 (17.7) |
| `lab-copier` runs | 0.9 (3.4) | 2.1 (4.8) | 4.7 (12.0) | 1.8 (7.4) |
| `greeter` runs | 2.1 (7.5) | 1.9 (3.4) | 1.9 (4.6) | 1.9 (3.6) |
| `freeing` runs | 1.0 (3.8) | 0.9 (1.6) | 0.8 (4.4) | 1.2 (3.2) |
| `resolver` runs | 1.0 (2.6) | 0.9 (2.1) | 0.9 (4.3) | 0.9 (3.6) |
| `confirming` runs | 0.8 (4.1) | 0.4 (1.4) | 0.3 (1.9) | 0.7 (3.4) |
| `lab-gauges` runs | 0.6 (4.0) | 0.6 (1.9) | 0.6 (2.4) | 0.6 (2.8) |
| Threads too brief to name run | 3 | 5 | 3 | 4 |
| `checker` waits for a core | 26 (365) | 662 (2329) | 653 (2234) | 177 (1363) |
| `api` waits for a core | 64 (482) | 536 (1606) | 455 (2285) | 160 (920) |
| `worker` waits for a core | 22 (168) | 449 (2620) | 294 (2849) | 111 (1604) |
| `udp-receive` waits for a core | 37 (288) | 213 (814) | 261 (868) | 114 (801) |
| `udp-send` waits for a core | 24 (246) | 165 (469) | 213 (761) | 85 (425) |
| `core` waits for a core | 52 (309) | 149 (817) | 155 (899) | 102 (820) |
| `lanes` waits for a core | 11 (135) | 60 (447) | 82 (748) | 38 (376) |
| `disk` waits for a core | 14 (127) | 30 (104) | 32 (380) | 22 (140) |
| `index` waits for a core | 3.0 (26.7) | 27 (108) | 31 (287) | 9.9 (70.0) |
| `background` waits for a core | 0.0 (1.9) | 11 (118) | 29 (505) | 16 (236) |
| `lab-copier` waits for a core | 2.4 (19.0) | 10 (59) | 21 (172) | 6.5 (55.5) |
| `greeter` waits for a core | 3.6 (88.1) | 12 (67) | 14 (84) | 7.3 (93.8) |
| `resolver` waits for a core | 2.1 (56.0) | 6.9 (38.2) | 7.5 (52.1) | 4.1 (64.7) |
| `confirming` waits for a core | 6.9 (92.9) | 6.1 (20.4) | 5.6 (30.4) | 7.0 (66.1) |
| `lab-gauges` waits for a core | 1.4 (44.5) | 4.8 (29.1) | 5.3 (29.1) | 2.9 (57.4) |
| `freeing` waits for a core | 2.1 (40.3) | 4.0 (47.4) | 3.5 (19.6) | 3.3 (37.1) |
| `signatures` waits for a core | 0.1 (23.2) | 1.6 (148.7) | 1.5 (204.9) | 0.3 (56.7) |
| `log` waits for a core | 1.5 (18.8) | 1.4 (7.0) | 1.3 (15.3) | 1.6 (22.8) |
| Times a second that `core` gets a core | 168 (820) | 224 (592) | 218 (996) | 223 (796) |
| Times a second that `udp-receive` gets a core | 161 (834) | 327 (925) | 376 (1089) | 259 (947) |
| Times a second that `udp-send` gets a core | 168 (1262) | 480 (1790) | 536 (1922) | 316 (1552) |
| Times a second that `lanes` gets a core | 38 (622) | 80 (521) | 84 (601) | 54 (504) |
| Times a second that `api` gets a core | 166 (1221) | 288 (1199) | 223 (1120) | 168 (868) |
| Syncing: store | 58 (479) | 63 (441) | 68 (860) | 71 (777) |
| Syncing: vote | 48 (285) | 34 (72) | 30 (98) | 40 (175) |
| Job: assemble | 40 (133) | 242 (737) | 160 (1113) | 97 (534) |
| Job: serve | 0.0 (0.1) | 10 (61) | 28 (427) | 22 (186) |
| Job: other | 0.0 (0.0) | 0.5 (144.0) | 1.7 (613.0) | 1.0 (136.5) |
| Job: execute | 0.0 (0.6) | 0.0 (25.1) | 0.5 (239.9) | 0.9 (218.4) |
| Job: rebuild |  | 0.1 (37.1) | 0.0 (22.2) | 0.7 (206.0) |
| Step: Held | 25 (134) | 20 (48) | 19 (63) | 23 (101) |
| Step: Certified | 19 (85) | 20 (87) | 17 (89) | 21 (118) |
| Step: Proposal | 14 (81) | 20 (52) | 20 (120) | 20 (105) |
| Step: other | 1.9 (11.2) | 9.0 (227.4) | 12 (430) | 8.1 (360.0) |
| Step: written | 11 (94) | 8.3 (30.6) | 7.8 (60.3) | 10 (89) |
| Step: tick | 0.4 (3.3) | 5.1 (220.6) | 11 (389) | 6.0 (335.1) |
| Step: done | 4.5 (52.0) | 4.3 (28.2) | 3.6 (88.6) | 6.1 (43.9) |
| Step: submit | 0.6 (8.0) | 3.3 (31.1) | 2.9 (221.6) | 0.8 (19.5) |
| Step: Shard | 0.1 (1.9) | 1.9 (16.5) | 1.8 (31.9) | 0.8 (17.7) |
| Step: Segment | 0.0 (0.8) | 0.3 (37.7) | 0.8 (92.4) | 1.7 (206.5) |
| Step: Pong | 0.1 (1.8) | 0.4 (18.4) | 0.6 (33.2) | 0.3 (22.2) |
| Mbit/s sent | 9.9 (42.1) | 43 (82) | 50 (102) | 24 (58) |
| Datagrams sent a second | 1299 (8718) | 4328 (10615) | 5244 (12824) | 2735 (7988) |
| Mbit/s received | 9.9 (26.5) | 42 (106) | 49 (144) | 23 (106) |
| Datagrams received a second | 1296 (8826) | 4250 (15780) | 5079 (21634) | 2712 (16807) |
| Most memory, MB | 228 | 500 | 542 | 629 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 45,000 | the next 5 s | after |
|---|---|---|---|---|
| 1 | Host 187 in Singapore: 32% of them, after 734 ms, 65% stolen, 8% idle | Host 21 in Frankfurt: 26% of them, after 37015 ms, 22% stolen, 3% idle | Host 28 in Frankfurt: 40% of them, after 4375 ms, 18% stolen, 4% idle | Host 21 in Frankfurt: 20% of them, after 13050 ms, 24% stolen, 3% idle |
| 2 | Host 198 in Singapore: 15% of them, after 679 ms, 40% stolen, 30% idle | Host 133 in New York: 20% of them, after 5054 ms, 33% stolen, 4% idle | Host 70 in London: 28% of them, after 7801 ms, 28% stolen, 5% idle | Host 70 in London: 19% of them, after 7356 ms, 17% stolen, 3% idle |
| 3 | Host 133 in New York: 6% of them, after 690 ms, 47% stolen, 14% idle | Host 191 in Singapore: 10% of them, after 3999 ms, 18% stolen, 5% idle | Host 21 in Frankfurt: 9% of them, after 35358 ms, 15% stolen, 3% idle | Host 28 in Frankfurt: 18% of them, after 4138 ms, 18% stolen, 11% idle |
| 4 | Host 42 in Frankfurt: 6% of them, after 726 ms, 55% stolen, 14% idle | Host 87 in London: 10% of them, after 2326 ms, 27% stolen, 6% idle | Host 191 in Singapore: 8% of them, after 16710 ms, 8% stolen, 4% idle | Host 191 in Singapore: 16% of them, after 5609 ms, 7% stolen, 4% idle |
| 5 | Host 13 in Frankfurt: 4% of them, after 665 ms, 45% stolen, 21% idle | Host 28 in Frankfurt: 10% of them, after 2804 ms, 24% stolen, 7% idle | Host 57 in Frankfurt: 4% of them, after 2258 ms, 30% stolen, 8% idle | Host 133 in New York: 9% of them, after 7500 ms, 22% stolen, 2% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 45,000 | the next 5 s | after |
|---|---|---|---|---|
| 0 to 5% | 782 / 1217; 52.6%, 40% | 2050 / 13524; 40.0%, 17% | 2785 / 9807; 40.3%, 0% | 898 / 5930; 55.4%, 98% |
| 5 to 15% | 774 / 1227; 28.1%, 25% | 2268 / 14491; 47.2%, 78% | 3830 / 10986; 51.1%, 100% | 877 / 4042; 36.0%, 1% |
| 15 to 30% | 779 / 1234; 12.0%, 12% | 2153 / 10990; 11.3%, 3% | 2480 / 6255; 6.4%, 0% | 887 / 3603; 6.8%, 0% |
| 30% or more | 809 / 1348; 7.3%, 21% | 2126 / 6932; 1.5%, 0% | 2990 / 9038; 2.2%, 0% | 905 / 3159; 1.7%, 0% |
