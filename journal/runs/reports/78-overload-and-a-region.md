# Where the time went: a region at the peak, rules 9

Validators: 1200. Hosts: 240. Seed: 1. Violations: 22.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | rising | 30,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|---|
| Offered a second | 10000 | 30000 | 30000 | 30000 | 30000 | 30000 |
| Paid a second | 9130 | 18993 | 13938 | 7259 | 9227 | 5516 |
| Without a receipt | 0 | 0 | 287666 | 279122 | 334423 | 629826 |
| **The wait** | **969 / 1428** | **2022 / 12833** | **27604 / never** | **never / never** | **never / never** | **never / never** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 | 814 / 1043 | 814 / 1043 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 | 462 / 574 | 462 / 574 | 286 / 385 |
| A paid transfer, until its block is cut | 316 / 689 | 1056 / 12018 | 11890 / 69302 | 24440 / 55655 | 20897 / 44254 | 3444 / 31181 |
| A paid transfer, until its node reports the block | 637 / 866 | 918 / 1128 | 1116 / 2199 | 1459 / 2339 | 1556 / 2940 | 1651 / 2461 |
| A paid transfer, until the receipt is verified | 5 / 62 | 20 / 242 | 23 / 635 | 28 / 3866 | 33 / 4819 | 27 / 4735 |
| The slowest 1%, until its block is cut | 624 / 1055 | 16049 / 22975 | 72590 / 81047 | 56658 / 58716 | 45101 / 46722 | 31973 / 33484 |
| The slowest 1%, until its node reports the block | 834 / 1234 | 937 / 1361 | 1538 / 1792 | 1532 / 3265 | 1541 / 3292 | 1548 / 3795 |
| The slowest 1%, until the receipt is verified | 19 / 736 | 28 / 87 | 50 / 14306 | 36 / 7793 | 44 / 8417 | 296 / 5679 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | rising | 30,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|---|
| Coded | 9, 9, 9 (1) | 61, 61, 61 (1) | 74, 74, 74 (1) | 103, 103, 103 (1) | 97, 97, 97 (1) | 116, 116, 116 (1) |
| Proposed | 23, 23, 23 (1) | 120, 120, 120 (1) | 111, 111, 111 (1) | 119, 119, 119 (1) | 137, 137, 137 (1) | 167, 167, 167 (1) |
| ProposalSeen | 97, 153, 1276 (1199) | 225, 278, 2876 (1199) | 244, 325, 4183 (1154) | 257, 296, 3395 (881) | 260, 308, 3060 (882) | 398, 915, 4991 (1137) |
| Gathered | 1124, 1124, 1124 (1) | 3872, 36528, 36528 (3) | 42815, 70396, 74108 (19) | 28236, 51702, 56450 (25) | 14996, 42261, 45916 (23) | 706, 1770, 24347 (1176) |
| Executing | 1759, 1759, 1759 (1) | 14790, 41449, 41449 (3) | 43663, 69873, 72696 (10) | 18497, 55619, 57093 (15) | 10507, 43037, 44005 (10) | 3479, 12220, 25384 (271) |
| BlockValid | 121, 206, 2525 (1200) | 299, 695, 13451 (1200) | 358, 684, 72600 (1149) | 359, 534, 57327 (884) | 321, 536, 44947 (881) | 618, 2585, 25991 (1155) |
| VotedToJustify | 173, 245, 628 (1162) | 287, 381, 696 (1016) | 342, 454, 729 (1030) | 451, 534, 1025 (859) | 404, 507, 838 (836) | 584, 855, 2259 (894) |
| Justified | 318, 384, 1916 (1200) | 475, 543, 3437 (1200) | 570, 641, 37544 (1200) | 803, 20630, 34755 (1200) | 794, 9437, 28527 (1200) | 1015, 1786, 12567 (1200) |
| Kept | 329, 398, 2552 (1200) | 492, 782, 13592 (1200) | 586, 822, 72820 (1149) | 795, 872, 57373 (886) | 798, 880, 44972 (882) | 1032, 2962, 26128 (1158) |
| VotedToFinalize | 476, 548, 963 (1180) | 671, 741, 1089 (1106) | 777, 832, 1382 (1091) | 1192, 1242, 1632 (867) | 1049, 1103, 1529 (860) | 1339, 1413, 3166 (954) |
| Final | 617, 686, 1912 (1198) | 851, 923, 3453 (1199) | 963, 1045, 20720 (1181) | 1433, 1487, 27650 (894) | 1275, 1344, 19041 (893) | 1624, 2028, 10093 (1188) |
| Reported | 624, 697, 2552 (1200) | 874, 1010, 13592 (1200) | 989, 1105, 72820 (1149) | 1442, 1493, 57373 (886) | 1282, 1351, 44972 (882) | 1649, 3125, 26128 (1158) |
| Between cuts, p50 / p99 | 331 / 614 | 490 / 848 | 574 / 2535 | 815 / 2196 | 779 / 1912 | 1018 / 3040 |
| Transfers, p50 / p99 | 3345 / 6024 | 11386 / 21392 | 10005 / 27160 | 8002 / 17253 | 6963 / 17244 | 6473 / 15121 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | rising | 30,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|---|
| computing | 18, 23, 35 | 35, 43, 51 | 35, 40, 47 | 25, 31, 44 | 26, 33, 47 | 32, 38, 42 |
| kernel | 18, 23, 30 | 28, 33, 38 | 31, 34, 38 | 26, 31, 38 | 26, 30, 37 | 36, 40, 46 |
| disk | 1, 2, 3 | 1, 1, 1 | 0, 0, 1 | 0, 1, 1 | 0, 1, 1 | 0, 0, 1 |
| idle | 56, 67, 92 | 27, 42, 81 | 22, 33, 69 | 37, 67, 81 | 39, 92, 97 | 19, 34, 69 |
| stolen | 5, 38, 64 | 6, 31, 62 | 9, 30, 64 | 9, 37, 63 | 7, 34, 65 | 10, 28, 65 |
| The lab's clients, ms a second | 15 (272) | 24 (472) | 38 (835) | 64 (1392) | 73 (1584) | 53 (1285) |
| They sent late, p50 / p99 ms | 1 / 52 | 0 / 13 | 0 / 104 | 0 / 88 | 1 / 176 | 0 / 1152 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | rising | 30,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|---|
| **All threads run** | 217 (409) | 386 (587) | 352 (532) | 275 (908) | 277 (592) | 322 (524) |
| `checker` runs | 53 (127) | 138 (219) | 94 (137) | 60 (101) | 60 (96) | 53 (83) |
| `worker` runs | 38 (75) | 71 (108) | 63 (105) | 42 (118) | 43 (195) | 32 (89) |
| `udp-receive` runs | 32 (95) | 48 (98) | 57 (113) | 45 (167) | 44 (154) | 63 (95) |
| `core` runs | 44 (110) | 39 (86) | 38 (159) | 33 (370) | 38 (214) | 58 (152) |
| `udp-send` runs | 19 (98) | 31 (109) | 45 (107) | 40 (95) | 35 (83) | 58 (130) |
| `api` runs | 10 (70) | 15 (80) | 19 (76) | 26 (136) | 28 (135) | 23 (124) |
| `lanes` runs | 2.9 (31.6) | 6.7 (59.4) | 12 (55) | 11 (43) | 11 (37) | 8.1 (45.2) |
| `disk` runs | 5.8 (12.6) | 8.3 (15.1) | 5.4 (9.0) | 3.5 (7.3) | 3.6 (17.4) | 4.1 (17.4) |
| `background` runs | 0.1 (3.9) | 0.6 (14.0) | 3.8 (10.0) | 4.5 (25.1) | 3.0 (30.3) | 8.1 (128.5) |
| `index` runs | 1.9 (7.3) | 3.6 (9.8) | 4.6 (10.3) | 1.4 (10.4) | 2.1 (10.3) | 2.5 (30.8) |
| `greeter` runs | 2.5 (8.2) | 2.4 (10.0) | 2.4 (5.1) | 2.4 (9.3) | 2.3 (7.7) | 3.9 (9.7) |
| `freeing` runs | 1.4 (5.2) | 2.0 (10.7) | 1.1 (3.0) | 0.7 (1.8) | 0.8 (3.2) | 0.5 (2.3) |
| `resolver` runs | 1.0 (6.3) | 1.0 (3.9) | 1.0 (2.6) | 1.0 (3.3) | 1.0 (2.6) | 1.0 (3.4) |
| `lab-gauges` runs | 0.6 (2.9) | 0.7 (7.6) | 0.6 (2.3) | 0.7 (3.4) | 0.7 (2.2) | 0.6 (1.8) |
| `confirming` runs | 0.7 (3.8) | 0.5 (2.3) | 0.4 (0.8) | 0.3 (1.5) | 0.3 (1.8) | 0.2 (1.4) |
| Threads too brief to name run | 3 | 18 | 4 | 4 | 4 | 6 |
| `api` waits for a core | 131 (1095) | 515 (1958) | 655 (2346) | 444 (2563) | 436 (2739) | 744 (2486) |
| `checker` waits for a core | 102 (1599) | 707 (2715) | 705 (2474) | 347 (1850) | 351 (1731) | 510 (1964) |
| `udp-receive` waits for a core | 66 (602) | 181 (811) | 304 (869) | 193 (899) | 179 (821) | 420 (863) |
| `udp-send` waits for a core | 42 (431) | 114 (556) | 239 (620) | 163 (674) | 139 (573) | 349 (713) |
| `core` waits for a core | 86 (611) | 169 (833) | 216 (872) | 131 (871) | 132 (897) | 349 (884) |
| `worker` waits for a core | 52 (494) | 265 (1896) | 251 (1600) | 121 (1815) | 124 (3388) | 271 (3371) |
| `greeter` waits for a core | 8.6 (167.6) | 17 (238) | 22 (134) | 16 (126) | 15 (123) | 119 (613) |
| `lanes` waits for a core | 17 (229) | 47 (635) | 97 (549) | 61 (419) | 55 (537) | 86 (525) |
| `background` waits for a core | 0.6 (124.9) | 2.4 (84.1) | 26 (107) | 22 (310) | 17 (235) | 73 (539) |
| `disk` waits for a core | 20 (181) | 37 (225) | 29 (145) | 17 (84) | 17 (174) | 35 (315) |
| `index` waits for a core | 4.4 (47.4) | 14 (150) | 18 (101) | 5.1 (92.7) | 6.6 (54.4) | 14 (385) |
| `resolver` waits for a core | 5.0 (120.3) | 9.2 (147.0) | 13 (84) | 9.6 (91.1) | 8.8 (86.7) | 15 (108) |
| `lab-gauges` waits for a core | 3.6 (78.9) | 6.7 (137.9) | 9.2 (60.5) | 7.2 (68.3) | 6.5 (60.3) | 12 (76) |
| `confirming` waits for a core | 9.2 (83.2) | 8.6 (63.3) | 6.7 (26.4) | 5.4 (53.8) | 5.5 (37.3) | 3.8 (32.7) |
| `freeing` waits for a core | 3.6 (84.7) | 8.5 (134.0) | 5.4 (29.3) | 2.8 (84.6) | 3.7 (50.9) | 3.3 (35.6) |
| `eras` waits for a core | 0.1 (10.7) | 0.3 (25.2) | 0.2 (7.1) | 0.2 (13.2) | 0.1 (23.3) | 2.6 (124.4) |
| `audit` waits for a core | 0.3 (23.2) | 0.7 (44.9) | 0.8 (16.1) | 0.5 (20.5) | 0.5 (12.9) | 2.5 (39.5) |
| `log` waits for a core | 2.2 (57.1) | 2.4 (32.3) | 1.7 (12.1) | 1.2 (38.4) | 1.5 (22.8) | 1.2 (23.9) |
| `signatures` waits for a core | 0.2 (45.4) | 1.7 (295.7) | 1.4 (165.1) | 0.7 (115.1) | 0.6 (92.7) | 0.8 (136.8) |
| `porter` waits for a core | 0.2 (23.2) | 0.4 (37.6) | 0.5 (11.4) | 0.3 (18.8) | 0.3 (10.5) | 0.6 (16.7) |
| Times a second that `core` gets a core | 158 (968) | 187 (778) | 198 (520) | 154 (624) | 182 (779) | 358 (865) |
| Times a second that `udp-receive` gets a core | 157 (1025) | 224 (953) | 332 (906) | 233 (805) | 250 (832) | 484 (1009) |
| Times a second that `udp-send` gets a core | 185 (1354) | 348 (2001) | 464 (1533) | 390 (1535) | 376 (1449) | 604 (1632) |
| Times a second that `lanes` gets a core | 35 (659) | 62 (596) | 75 (340) | 69 (296) | 65 (325) | 65 (311) |
| Times a second that `api` gets a core | 169 (1025) | 236 (1208) | 259 (1197) | 328 (1446) | 366 (1892) | 293 (1744) |
| Syncing: store | 88 (671) | 96 (807) | 87 (505) | 64 (1136) | 64 (1082) | 117 (906) |
| Syncing: vote | 51 (230) | 42 (148) | 36 (95) | 34 (155) | 29 (98) | 25 (81) |
| Job: assemble | 88 (571) | 288 (918) | 254 (910) | 132 (540) | 127 (731) | 107 (459) |
| Job: execute | 0.1 (24.6) | 0.1 (81.7) | 1.7 (155.1) | 1.6 (260.4) | 4.0 (566.7) | 43 (616) |
| Job: other | 0.3 (99.1) | 0.2 (75.8) | 0.9 (65.9) | 1.1 (256.7) | 2.4 (289.8) | 32 (382) |
| Job: rebuild | 0.0 (7.8) | 0.0 (1.2) | 3.9 (51.3) | 0.9 (208.2) | 2.4 (264.4) | 30 (161) |
| Job: serve | 0.2 (19.6) | 2.0 (92.7) | 16 (66) | 16 (254) | 8.6 (79.3) | 17 (318) |
| Step: Held | 29 (229) | 28 (191) | 25 (70) | 18 (133) | 18 (99) | 15 (51) |
| Step: Certified | 24 (184) | 29 (245) | 25 (111) | 11 (79) | 15 (126) | 18 (76) |
| Step: tick | 0.7 (44.8) | 2.0 (72.2) | 17 (304) | 15 (373) | 14 (450) | 27 (343) |
| Step: Proposal | 21 (146) | 25 (179) | 24 (98) | 15 (76) | 17 (76) | 20 (72) |
| Step: Segment | 0.2 (28.7) | 0.3 (76.6) | 2.6 (102.2) | 2.9 (163.2) | 5.1 (297.8) | 17 (236) |
| Step: other | 2.2 (39.8) | 4.9 (90.6) | 14 (281) | 11 (341) | 9.1 (308.2) | 17 (166) |
| Step: written | 13 (110) | 10 (78) | 9.6 (48.5) | 8.0 (61.3) | 7.5 (51.2) | 8.1 (43.7) |
| Step: Shard | 0.2 (17.2) | 1.0 (19.4) | 3.0 (22.0) | 1.2 (39.6) | 1.0 (27.8) | 13 (52) |
| Step: Chunk |  |  | 0.0 (7.1) | 0.2 (61.8) | 0.7 (97.8) | 9.7 (134.0) |
| Step: done | 5.6 (53.9) | 4.4 (50.1) | 6.3 (58.1) | 4.0 (91.7) | 4.6 (58.0) | 9.3 (69.4) |
| Step: submit | 0.5 (9.7) | 1.9 (37.6) | 4.2 (65.7) | 4.7 (70.4) | 5.1 (104.3) | 7.2 (97.9) |
| Step: Status | 0.1 (10.4) | 0.1 (29.5) | 0.2 (16.0) | 0.2 (30.3) | 0.2 (13.6) | 5.8 (114.1) |
| Step: Call | 1.3 (54.3) | 1.2 (95.4) | 1.5 (22.5) | 4.5 (42.0) | 0.8 (50.0) | 0.7 (8.6) |
| Step: AskStatus | 0.0 (1.0) | 0.0 (3.6) | 0.0 (2.3) | 0.0 (4.8) | 0.0 (1.3) | 1.2 (18.2) |
| Step: Ping | 0.3 (27.6) | 0.4 (26.3) | 0.8 (25.6) | 0.6 (68.1) | 0.5 (37.4) | 0.5 (21.0) |
| Step: Pong | 0.1 (3.7) | 0.4 (76.4) | 0.7 (21.2) | 0.6 (27.6) | 0.4 (28.1) | 0.7 (28.0) |
| Step: Skip | 0.0 (0.0) | 0.0 (56.1) | 0.3 (20.2) | 0.3 (13.8) | 0.0 (0.9) | 0.7 (15.4) |
| Step: Admitted |  |  | 0.6 (11.0) | 0.3 (38.1) | 0.0 (0.0) | 0.6 (14.8) |
| The lab, on the core thread: copy_block | 5.1 (48.3) | 22 (154) | 13 (71) | 5.0 (71.3) | 5.2 (43.5) | 5.3 (33.9) |
| Mbit/s sent | 10 (48) | 26 (53) | 31 (64) | 27 (55) | 23 (47) | 36 (95) |
| Datagrams sent a second | 1330 (9918) | 2639 (8606) | 3744 (9668) | 2982 (7833) | 2572 (6820) | 4700 (13547) |
| Mbit/s received | 10 (26) | 26 (36) | 28 (77) | 23 (117) | 23 (77) | 34 (64) |
| Datagrams received a second | 1328 (8491) | 2604 (7125) | 3301 (11347) | 2462 (18470) | 2436 (11828) | 4359 (9634) |
| Most memory, MB | 206 | 276 | 459 | 470 | 532 | 577 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | rising | 30,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|---|
| 1 | Host 22 in Frankfurt: 24% of them, after 2645 ms, 46% stolen, 19% idle | Host 40 in Frankfurt: 31% of them, after 10047 ms, 62% stolen, 2% idle | Host 99 in New York: 15% of them, after 49810 ms, 37% stolen, 1% idle | Host 19 in Frankfurt: 18% of them, after 58102 ms, 48% stolen, 34% idle | Host 99 in New York: 23% of them, after 11447 ms, 16% stolen, 5% idle | Host 7 in Frankfurt: 23% of them, after 19885 ms, 12% stolen, 4% idle |
| 2 | Host 32 in Frankfurt: 20% of them, after 2172 ms, 48% stolen, 14% idle | Host 87 in London: 22% of them, after 12654 ms, 53% stolen, 9% idle | Host 87 in London: 13% of them, after 50833 ms, 37% stolen, 1% idle | Host 87 in London: 15% of them, after 24242 ms, 31% stolen, 2% idle | Host 117 in New York: 20% of them, after 7399 ms, 45% stolen, 2% idle | Host 15 in Frankfurt: 14% of them, after 21768 ms, 12% stolen, 4% idle |
| 3 | Host 40 in Frankfurt: 17% of them, after 1439 ms, 64% stolen, 4% idle | Host 233 in Sydney: 21% of them, after 6649 ms, 42% stolen, 3% idle | Host 117 in New York: 11% of them, after 8396 ms, 41% stolen, 2% idle | Host 99 in New York: 15% of them, after 53039 ms, 16% stolen, 2% idle | Host 116 in New York: 18% of them, after 20657 ms, 18% stolen, 3% idle | Host 87 in London: 9% of them, after 18469 ms, 37% stolen, 3% idle |
| 4 | Host 99 in New York: 13% of them, after 1968 ms, 61% stolen, 4% idle | Host 99 in New York: 16% of them, after 3260 ms, 53% stolen, 2% idle | Host 116 in New York: 8% of them, after 46092 ms, 38% stolen, 2% idle | Host 116 in New York: 11% of them, after 20464 ms, 47% stolen, 2% idle | Host 87 in London: 18% of them, after 21853 ms, 19% stolen, 3% idle | Host 33 in Frankfurt: 9% of them, after 20211 ms, 25% stolen, 4% idle |
| 5 | Host 225 in Tokyo: 9% of them, after 1200 ms, 61% stolen, 4% idle | Host 22 in Frankfurt: 5% of them, after 10083 ms, 42% stolen, 9% idle | Host 225 in Tokyo: 7% of them, after 56261 ms, 46% stolen, 1% idle | Host 51 in Frankfurt: 11% of them, after 56494 ms, 49% stolen, 30% idle | Host 225 in Tokyo: 7% of them, after 29370 ms, 53% stolen, 1% idle | Host 116 in New York: 8% of them, after 19618 ms, 41% stolen, 3% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | rising | 30,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|---|
| 0 to 5% | 961 / 1383; 50.4%, 19% | 2098 / 16872; 48.1%, 67% | 17079 / never; 9.6%, 5% | never / never; 32.3%, 34% | never / never; 42.2%, 42% | never / never; 9.6%, 9% |
| 5 to 15% | 954 / 1359; 22.9%, 6% | 1940 / 13097; 26.1%, 32% | 29521 / never; 60.9%, 65% | never / never; 41.8%, 39% | never / never; 33.3%, 32% | never / never; 63.0%, 62% |
| 15 to 30% | 972 / 1402; 13.7%, 8% | 1879 / 6971; 15.2%, 0% | 28903 / never; 19.9%, 20% | never / never; 11.1%, 10% | never / never; 13.9%, 14% | never / never; 18.8%, 19% |
| 30% or more | 1031 / 1756; 12.9%, 65% | 2444 / 10875; 10.6%, 0% | 27543 / never; 9.6%, 8% | never / never; 14.7%, 15% | never / never; 10.6%, 10% | never / never; 8.7%, 8% |
