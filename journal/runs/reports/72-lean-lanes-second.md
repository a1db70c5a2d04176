# Where the time went: steps

Validators: 1200. Hosts: 240. Seed: 1. Violations: 21.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| Offered a second | 3000 | 3000 | 10000 | 20000 | 30000 |
| Paid a second | 2212 | 2665 | 8492 | 17292 | 25151 |
| Without a receipt | 1182 | 4184 | 18353 | 33758 | 89277 |
| **The wait** | **775 / 1239** | **769 / 1070** | **859 / 1475** | **948 / 2142** | **1387 / 3671** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 261 / 521 | 246 / 474 | 291 / 729 | 339 / 1183 | 544 / 2625 |
| A paid transfer, until its node reports the block | 501 / 859 | 522 / 654 | 559 / 895 | 598 / 1115 | 766 / 1286 |
| A paid transfer, until the receipt is verified | 3 / 18 | 3 / 23 | 4 / 61 | 7 / 99 | 17 / 301 |
| The slowest 1%, until its block is cut | 507 / 1095 | 468 / 977 | 709 / 1828 | 1086 / 2410 | 2875 / 23487 |
| The slowest 1%, until its node reports the block | 869 / 1204 | 700 / 2131 | 863 / 2606 | 1159 / 5135 | 918 / 16618 |
| The slowest 1%, until the receipt is verified | 4 / 128 | 12 / 599 | 16 / 580 | 35 / 924 | 101 / 20689 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| Coded | 3, 3, 3 (1) | 3, 3, 3 (1) | 4, 4, 4 (1) | 6, 6, 6 (1) | 30, 30, 30 (1) |
| Proposed | 7, 7, 7 (1) | 9, 9, 9 (1) | 13, 13, 13 (1) | 23, 23, 23 (1) | 77, 77, 77 (1) |
| ProposalSeen | 99, 136, 444 (1175) | 66, 131, 371 (1175) | 88, 138, 825 (1174) | 115, 159, 1057 (1173) | 182, 232, 2442 (1161) |
| Gathered |  | 551, 551, 551 (1) | 2103, 2103, 2103 (1) | 2425, 2425, 2425 (1) | 11113, 19319, 20705 (8) |
| Executing | 126, 169, 553 (1174) | 626, 626, 626 (1) | 2113, 2113, 2113 (1) | 2441, 2441, 2441 (1) | 15152, 20815, 20815 (6) |
| BlockValid | 111, 150, 624 (1175) | 72, 141, 518 (1175) | 106, 163, 2220 (1175) | 124, 199, 4674 (1175) | 222, 313, 21053 (1155) |
| VotedToJustify | 132, 173, 326 (1167) | 138, 195, 375 (1169) | 146, 206, 435 (1158) | 155, 217, 552 (1137) | 220, 291, 562 (1097) |
| Justified | 240, 296, 517 (1175) | 253, 315, 491 (1175) | 274, 331, 1285 (1175) | 295, 360, 1589 (1175) | 394, 448, 6553 (1175) |
| Kept | 245, 305, 1001 (1175) | 259, 325, 854 (1175) | 280, 341, 2410 (1175) | 301, 371, 4725 (1175) | 403, 458, 21067 (1155) |
| VotedToFinalize | 378, 423, 733 (1170) | 393, 456, 618 (1171) | 416, 473, 732 (1165) | 439, 506, 954 (1149) | 553, 611, 1009 (1123) |
| Final | 487, 543, 794 (1175) | 510, 569, 743 (1175) | 540, 594, 1294 (1174) | 583, 641, 1625 (1172) | 715, 772, 6076 (1167) |
| Reported | 492, 548, 1006 (1175) | 516, 578, 1081 (1175) | 546, 604, 2410 (1175) | 591, 653, 4725 (1175) | 729, 788, 21067 (1155) |
| Between cuts, p50 / p99 | 285 / 522 | 270 / 528 | 292 / 612 | 313 / 966 | 438 / 2364 |
| Transfers, p50 / p99 | 793 / 1219 | 812 / 1209 | 2904 / 6717 | 6133 / 21650 | 13480 / 27174 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| computing | 11, 13, 17 | 11, 13, 18 | 16, 18, 24 | 23, 27, 35 | 32, 36, 44 |
| kernel | 11, 16, 23 | 11, 15, 20 | 15, 19, 24 | 20, 24, 32 | 28, 33, 44 |
| disk | 1, 2, 4 | 1, 3, 4 | 1, 2, 3 | 1, 1, 2 | 0, 1, 1 |
| idle | 72, 80, 85 | 71, 80, 84 | 61, 72, 77 | 48, 61, 66 | 31, 42, 51 |
| stolen | 3, 28, 74 | 4, 30, 73 | 4, 30, 69 | 5, 32, 62 | 5, 22, 54 |
| The lab's clients, ms a second | 15 (61) | 15 (61) | 22 (89) | 29 (107) | 31 (98) |
| They sent late, p50 / p99 ms | 1 / 9 | 1 / 9 | 1 / 13 | 1 / 18 | 1 / 52 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| **All threads run** | 125 (382) | 122 (309) | 169 (363) | 236 (452) | 321 (495) |
| `checker` runs | 13 (44) | 12 (43) | 31 (72) | 60 (109) | 92 (129) |
| `udp-receive` runs | 24 (96) | 24 (90) | 34 (106) | 43 (119) | 60 (106) |
| `worker` runs | 12 (38) | 7.3 (21.5) | 19 (49) | 31 (62) | 45 (66) |
| `core` runs | 44 (142) | 45 (109) | 42 (93) | 41 (81) | 37 (154) |
| `udp-send` runs | 11 (93) | 11 (89) | 18 (91) | 26 (97) | 41 (116) |
| `api` runs | 6.3 (73.0) | 6.3 (73.1) | 8.6 (89.5) | 11 (92) | 12 (71) |
| `lanes` runs | 2.5 (29.1) | 3.0 (31.4) | 3.0 (42.3) | 3.9 (32.9) | 6.6 (41.6) |
| `index` runs | 0.6 (3.2) | 0.7 (5.0) | 1.5 (5.1) | 5.0 (15.4) | 6.0 (10.6) |
| `disk` runs | 3.1 (13.8) | 3.3 (10.3) | 3.3 (7.6) | 3.7 (8.7) | 5.5 (12.6) |
| `lab-copier` runs | 0.7 (8.4) | 0.7 (3.2) | 0.9 (2.9) | 1.2 (4.6) | 3.0 (6.8) |
| `greeter` runs | 2.2 (15.9) | 2.2 (6.6) | 2.1 (5.9) | 2.0 (8.6) | 1.9 (4.2) |
| `background` runs | 0.0 (2.8) | 0.0 (4.8) | 0.1 (3.3) | 0.1 (2.3) | 2.1 (17.0) |
| `freeing` runs | 0.4 (3.7) | 0.8 (7.4) | 1.2 (5.2) | 1.4 (5.3) | 1.1 (3.8) |
| `resolver` runs | 1.0 (8.0) | 1.1 (9.0) | 1.0 (5.4) | 1.0 (3.7) | 0.9 (2.3) |
| `confirming` runs | 0.8 (12.1) | 0.9 (7.3) | 0.8 (3.5) | 0.7 (4.0) | 0.5 (1.7) |
| `lab-gauges` runs | 0.8 (4.4) | 0.7 (4.5) | 0.6 (3.2) | 0.6 (3.5) | 0.6 (2.8) |
| Threads too brief to name run | 3 | 3 | 3 | 4 | 4 |
| `checker` waits for a core | 9.5 (463.8) | 11 (395) | 40 (1415) | 121 (2028) | 380 (2147) |
| `api` waits for a core | 39 (1103) | 42 (721) | 83 (1150) | 156 (1770) | 355 (1352) |
| `worker` waits for a core | 9.2 (162.0) | 6.0 (154.1) | 21 (490) | 53 (603) | 247 (1739) |
| `udp-receive` waits for a core | 31 (498) | 32 (500) | 48 (694) | 76 (647) | 186 (807) |
| `core` waits for a core | 41 (517) | 44 (498) | 65 (726) | 101 (746) | 163 (848) |
| `udp-send` waits for a core | 14 (433) | 15 (411) | 28 (505) | 50 (469) | 142 (592) |
| `lanes` waits for a core | 10.0 (230.8) | 11 (202) | 14 (330) | 21 (389) | 50 (591) |
| `disk` waits for a core | 11 (201) | 13 (164) | 15 (183) | 19 (155) | 30 (171) |
| `index` waits for a core | 1.6 (34.5) | 1.8 (34.0) | 3.8 (46.9) | 10 (107) | 21 (121) |
| `lab-copier` waits for a core | 1.8 (118.7) | 2.0 (62.8) | 3.4 (46.9) | 5.3 (59.1) | 15 (67) |
| `greeter` waits for a core | 3.1 (155.6) | 3.1 (114.2) | 5.7 (155.7) | 8.3 (141.0) | 13 (145) |
| `background` waits for a core | 0.1 (33.8) | 0.1 (39.2) | 0.3 (55.0) | 0.5 (35.2) | 11 (220) |
| `confirming` waits for a core | 5.7 (102.6) | 6.7 (93.9) | 8.2 (89.4) | 9.4 (71.3) | 7.8 (42.4) |
| `resolver` waits for a core | 1.8 (94.6) | 1.8 (60.7) | 3.3 (116.6) | 4.7 (79.1) | 7.4 (93.9) |
| `lab-gauges` waits for a core | 1.1 (66.5) | 1.2 (66.8) | 2.5 (92.1) | 3.4 (86.3) | 5.1 (77.6) |
| `freeing` waits for a core | 1.2 (52.4) | 2.1 (47.2) | 3.0 (76.6) | 4.7 (65.5) | 4.5 (35.2) |
| `log` waits for a core | 1.3 (61.4) | 1.5 (34.0) | 2.1 (49.9) | 2.4 (35.4) | 2.1 (19.2) |
| Times a second that `core` gets a core | 152 (836) | 145 (696) | 158 (756) | 189 (765) | 229 (565) |
| Times a second that `udp-receive` gets a core | 154 (869) | 146 (818) | 155 (866) | 187 (923) | 345 (1101) |
| Times a second that `udp-send` gets a core | 104 (1005) | 98 (1116) | 149 (1229) | 238 (1547) | 483 (1896) |
| Times a second that `lanes` gets a core | 38 (468) | 40 (471) | 36 (507) | 44 (629) | 71 (582) |
| Times a second that `api` gets a core | 122 (753) | 125 (761) | 157 (1119) | 199 (1258) | 219 (1006) |
| Syncing: store | 59 (831) | 66 (695) | 66 (814) | 73 (623) | 80 (696) |
| Syncing: vote | 47 (326) | 54 (403) | 48 (249) | 47 (207) | 39 (96) |
| Job: assemble | 19 (174) | 11 (123) | 37 (418) | 81 (550) | 166 (657) |
| Job: serve | 0.0 (1.3) | 0.0 (0.8) | 0.1 (3.5) | 0.2 (23.0) | 7.0 (35.9) |
| Job: other | 0.0 (9.4) | 0.0 (21.4) | 0.1 (39.6) | 0.1 (30.2) | 2.0 (266.2) |
| Job: execute | 0.1 (34.8) | 0.0 (0.6) | 0.0 (6.0) | 0.1 (22.4) | 0.6 (122.0) |
| Step: Held | 25 (200) | 28 (191) | 26 (144) | 26 (133) | 24 (70) |
| Step: Certified | 17 (149) | 19 (158) | 21 (214) | 25 (172) | 25 (120) |
| Step: Proposal | 14 (243) | 13 (125) | 15 (153) | 20 (153) | 21 (76) |
| Step: tick | 0.6 (13.9) | 0.6 (16.2) | 2.3 (66.4) | 5.7 (79.9) | 17 (256) |
| Step: written | 11 (191) | 13 (141) | 12 (106) | 12 (102) | 10.0 (55.9) |
| Step: other | 1.0 (23.4) | 1.2 (16.4) | 2.1 (40.0) | 3.8 (57.4) | 10 (237) |
| Step: done | 4.8 (99.7) | 4.1 (43.0) | 4.6 (37.9) | 3.8 (47.4) | 4.8 (42.4) |
| Step: submit | 0.2 (8.3) | 0.2 (7.9) | 0.5 (10.3) | 1.1 (18.3) | 1.8 (30.5) |
| Step: Shard | 0.0 (0.0) |  | 0.1 (8.4) | 1.0 (19.2) | 1.5 (25.5) |
| Step: Segment | 0.0 (41.4) | 0.0 (16.6) | 0.2 (51.6) | 0.5 (74.8) | 1.1 (69.2) |
| Step: Call | 0.2 (27.9) | 0.5 (54.4) | 0.6 (39.4) | 1.1 (44.6) | 0.8 (19.7) |
| Mbit/s sent | 3.7 (55.3) | 3.7 (33.2) | 10 (34) | 19 (46) | 33 (64) |
| Datagrams sent a second | 619 (12462) | 626 (7564) | 1391 (7193) | 2297 (8373) | 3797 (10837) |
| Mbit/s received | 3.7 (23.6) | 3.7 (18.4) | 10 (23) | 19 (31) | 33 (80) |
| Datagrams received a second | 618 (9438) | 626 (7398) | 1390 (7421) | 2298 (7815) | 3716 (10281) |
| Most memory, MB | 109 | 137 | 186 | 259 | 519 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| 1 | Host 44 in Frankfurt: 30% of them, after 958 ms, 72% stolen, 3% idle | Host 44 in Frankfurt: 29% of them, after 973 ms, 73% stolen, 4% idle | Host 44 in Frankfurt: 37% of them, after 1821 ms, 69% stolen, 3% idle | Host 44 in Frankfurt: 22% of them, after 2557 ms, 55% stolen, 5% idle | Host 27 in Frankfurt: 29% of them, after 16768 ms, 50% stolen, 3% idle |
| 2 | Host 27 in Frankfurt: 28% of them, after 763 ms, 74% stolen, 5% idle | Host 206 in Tokyo: 21% of them, after 802 ms, 66% stolen, 10% idle | Host 27 in Frankfurt: 19% of them, after 1268 ms, 66% stolen, 7% idle | Host 27 in Frankfurt: 19% of them, after 3139 ms, 62% stolen, 4% idle | Host 39 in Frankfurt: 18% of them, after 15725 ms, 40% stolen, 3% idle |
| 3 | Host 206 in Tokyo: 12% of them, after 678 ms, 55% stolen, 19% idle | Host 27 in Frankfurt: 11% of them, after 781 ms, 67% stolen, 9% idle | Host 206 in Tokyo: 10% of them, after 1077 ms, 63% stolen, 8% idle | Host 170 in São Paulo: 15% of them, after 2430 ms, 54% stolen, 10% idle | Host 44 in Frankfurt: 10% of them, after 6167 ms, 50% stolen, 3% idle |
| 4 | Host 232 in Sydney: 7% of them, after 702 ms, 49% stolen, 21% idle | Host 236 in Sydney: 7% of them, after 772 ms, 54% stolen, 20% idle | Host 58 in Frankfurt: 7% of them, after 972 ms, 54% stolen, 13% idle | Host 58 in Frankfurt: 10% of them, after 2096 ms, 59% stolen, 4% idle | Host 170 in São Paulo: 9% of them, after 7307 ms, 38% stolen, 3% idle |
| 5 | Host 166 in Los Angeles: 6% of them, after 662 ms, 62% stolen, 14% idle | Host 232 in Sydney: 5% of them, after 686 ms, 50% stolen, 22% idle | Host 196 in Singapore: 7% of them, after 897 ms, 58% stolen, 8% idle | Host 61 in London: 9% of them, after 1664 ms, 57% stolen, 4% idle | Host 232 in Sydney: 9% of them, after 14237 ms, 53% stolen, 2% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| 0 to 5% | 770 / 1213; 57.8%, 28% | 766 / 1015; 52.6%, 7% | 845 / 1414; 45.9%, 13% | 925 / 2024; 46.2%, 10% | 1334 / 3273; 44.1%, 8% |
| 5 to 15% | 761 / 1190; 17.7%, 7% | 760 / 1021; 19.7%, 3% | 847 / 1418; 25.5%, 8% | 954 / 2071; 34.0%, 19% | 1414 / 3356; 43.9%, 19% |
| 15 to 30% | 775 / 1215; 17.9%, 7% | 767 / 1033; 20.3%, 7% | 878 / 1473; 20.7%, 20% | 945 / 2047; 10.9%, 4% | 1415 / 3819; 7.8%, 9% |
| 30% or more | 865 / 1814; 6.6%, 57% | 839 / 2073; 7.5%, 81% | 945 / 2717; 7.9%, 58% | 1109 / 3645; 8.9%, 65% | 1730 / never; 4.1%, 61% |
