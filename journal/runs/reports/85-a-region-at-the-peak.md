# Where the time went: region

Validators: 1200. Hosts: 240. Seed: 1. Violations: 17.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | healthy | Frankfurt dies | it stays down | it returns |
|---|---|---|---|---|---|
| Offered a second | 10000 | 30000 | 30000 | 30000 | 30000 |
| Paid a second | 9097 | 28622 | 23275 | 33871 | 17807 |
| Without a receipt | 0 | 0 | 0 | 0 | 167831 |
| **The wait** | **796 / 1683** | **876 / 2298** | **2402 / 8109** | **1310 / 4968** | **7489 / never** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 814 / 1043 | 814 / 1043 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 462 / 574 | 462 / 574 | 286 / 385 |
| A paid transfer, until its block is cut | 285 / 1223 | 294 / 1597 | 1432 / 7195 | 487 / 4161 | 3623 / 27238 |
| A paid transfer, until its node reports the block | 498 / 707 | 577 / 754 | 928 / 1230 | 810 / 1054 | 1247 / 1815 |
| A paid transfer, until the receipt is verified | 0 / 39 | 2 / 53 | 9 / 74 | 6 / 155 | 18 / 139 |
| The slowest 1%, until its block is cut | 1266 / 1387 | 1597 / 1738 | 7618 / 8888 | 4646 / 6301 | 29436 / 32319 |
| The slowest 1%, until its node reports the block | 455 / 615 | 650 / 650 | 878 / 1021 | 794 / 871 | 668 / 898 |
| The slowest 1%, until the receipt is verified | 6 / 122 | 52 / 54 | 32 / 35 | 26 / 188 | 11 / 122 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | healthy | Frankfurt dies | it stays down | it returns |
|---|---|---|---|---|---|
| Coded | 4, 4, 4 (1) | 11, 11, 11 (1) | 40, 40, 40 (1) | 33, 33, 33 (1) | 67, 70, 70 (1) |
| Proposed | 15, 15, 15 (1) | 37, 37, 37 (1) | 64, 64, 64 (1) | 69, 69, 69 (1) | 171, 179, 179 (1) |
| ProposalSeen | 89, 145, 334 (1200) | 120, 171, 1041 (1199) | 167, 220, 952 (900) | 172, 220, 716 (900) | 397, 785, 4035 (1128) |
| Gathered |  | 2031, 2093, 2093 (1) | 37098, 41379, 45911 (81) | 43026, 48539, 48895 (6) | 3920, 9414, 33747 (139) |
| Executing | 113, 160, 249 (1199) | 2874, 4079, 4079 (1) | 39794, 45116, 49536 (33) | 46951, 49914, 49914 (5) | 7966, 22029, 35862 (98) |
| BlockValid | 105, 164, 498 (1200) | 136, 201, 4694 (1200) | 214, 418, 50079 (932) | 209, 265, 50072 (904) | 511, 4679, 35911 (1129) |
| VotedToJustify | 138, 188, 364 (1193) | 158, 218, 385 (1173) | 252, 323, 594 (879) | 238, 280, 492 (892) | 494, 652, 1279 (902) |
| Justified | 249, 307, 503 (1200) | 292, 358, 1491 (1200) | 483, 22683, 26047 (1200) | 429, 9531, 15549 (1200) | 822, 1666, 8147 (1200) |
| Kept | 258, 318, 726 (1200) | 301, 367, 4831 (1200) | 486, 564, 50338 (932) | 423, 472, 50114 (904) | 840, 5347, 35924 (1145) |
| VotedToFinalize | 371, 435, 634 (1197) | 439, 506, 700 (1182) | 679, 733, 1001 (891) | 607, 653, 878 (897) | 1064, 1103, 1813 (939) |
| Final | 482, 542, 718 (1200) | 560, 627, 1551 (1199) | 882, 989, 23162 (903) | 790, 839, 3968 (900) | 1354, 1813, 6586 (1192) |
| Reported | 487, 551, 894 (1200) | 568, 634, 4831 (1200) | 891, 974, 50338 (932) | 800, 845, 50114 (904) | 1391, 5347, 35924 (1145) |
| Between cuts, p50 / p99 | 280 / 1207 | 301 / 436 | 457 / 1646 | 409 / 668 | 791 / 3116 |
| Transfers, p50 / p99 | 2696 / 11796 | 9030 / 18601 | 12850 / 27163 | 13128 / 27209 | 17596 / 27174 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | healthy | Frankfurt dies | it stays down | it returns |
|---|---|---|---|---|---|
| computing | 15, 17, 21 | 28, 33, 37 | 27, 35, 39 | 30, 36, 43 | 34, 39, 41 |
| kernel | 16, 20, 25 | 23, 27, 31 | 20, 30, 35 | 21, 26, 34 | 38, 44, 48 |
| disk | 1, 2, 3 | 1, 1, 2 | 0, 1, 1 | 1, 1, 1 | 0, 0, 0 |
| idle | 63, 73, 93 | 41, 54, 89 | 46, 83, 90 | 44, 95, 97 | 17, 27, 78 |
| stolen | 3, 31, 65 | 4, 25, 57 | 4, 21, 49 | 3, 16, 48 | 10, 15, 56 |
| The lab's clients, ms a second | 12 (203) | 17 (326) | 36 (744) | 25 (515) | 25 (550) |
| They sent late, p50 / p99 ms | 1 / 3 | 0 / 9 | 0 / 18 | 0 / 18 | 0 / 18 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | healthy | Frankfurt dies | it stays down | it returns |
|---|---|---|---|---|---|
| **All threads run** | 166 (356) | 286 (478) | 299 (516) | 307 (523) | 350 (502) |
| `checker` runs | 30 (69) | 84 (132) | 81 (120) | 91 (128) | 57 (87) |
| `udp-receive` runs | 28 (84) | 44 (93) | 47 (102) | 47 (113) | 66 (103) |
| `udp-send` runs | 19 (95) | 30 (107) | 40 (111) | 34 (110) | 66 (138) |
| `core` runs | 41 (118) | 46 (119) | 34 (139) | 39 (201) | 58 (147) |
| `worker` runs | 24 (58) | 44 (77) | 48 (102) | 52 (72) | 43 (77) |
| `api` runs | 8.7 (49.5) | 13 (77) | 17 (68) | 15 (65) | 13 (63) |
| `background` runs | 0.0 (0.3) | 0.2 (1.2) | 0.3 (4.8) | 0.2 (2.5) | 17 (84) |
| `lanes` runs | 2.6 (29.5) | 4.7 (29.8) | 9.1 (37.7) | 7.2 (31.6) | 7.6 (34.4) |
| `index` runs | 1.5 (5.1) | 4.5 (10.1) | 5.8 (13.9) | 7.1 (13.9) | 4.9 (13.6) |
| `disk` runs | 3.9 (10.8) | 6.2 (12.3) | 4.5 (9.8) | 6.2 (12.2) | 5.9 (13.9) |
| `greeter` runs | 2.1 (8.7) | 1.9 (7.1) | 1.9 (8.2) | 1.9 (4.1) | 3.0 (5.2) |
| `freeing` runs | 0.9 (3.3) | 1.6 (6.0) | 1.0 (2.3) | 1.2 (2.4) | 0.5 (2.2) |
| `resolver` runs | 1.0 (6.6) | 0.9 (3.7) | 0.9 (2.7) | 0.9 (2.2) | 0.9 (1.8) |
| `confirming` runs | 0.7 (3.5) | 0.8 (3.6) | 0.4 (1.9) | 0.5 (1.7) | 0.2 (0.7) |
| `lab-gauges` runs | 0.7 (5.9) | 0.6 (2.5) | 0.6 (2.0) | 0.5 (1.3) | 0.5 (2.7) |
| Threads too brief to name run | 3 | 4 | 7 | 3 | 5 |
| `api` waits for a core | 60 (582) | 196 (1070) | 284 (1470) | 240 (982) | 624 (1984) |
| `checker` waits for a core | 24 (398) | 192 (2384) | 267 (1893) | 228 (1936) | 532 (1853) |
| `udp-receive` waits for a core | 36 (317) | 89 (752) | 118 (675) | 95 (638) | 439 (827) |
| `worker` waits for a core | 24 (212) | 85 (980) | 170 (1355) | 211 (1408) | 411 (1805) |
| `udp-send` waits for a core | 25 (224) | 61 (344) | 106 (465) | 73 (429) | 382 (630) |
| `core` waits for a core | 49 (355) | 112 (734) | 101 (776) | 105 (724) | 367 (864) |
| `background` waits for a core | 0.0 (4.2) | 0.4 (47.6) | 0.9 (48.8) | 0.4 (28.5) | 124 (345) |
| `greeter` waits for a core | 3.8 (71.8) | 7.7 (102.2) | 7.6 (76.5) | 7.1 (70.5) | 95 (411) |
| `lanes` waits for a core | 10 (133) | 22 (400) | 37 (230) | 26 (204) | 83 (456) |
| `disk` waits for a core | 12 (115) | 24 (143) | 17 (128) | 21 (128) | 40 (166) |
| `index` waits for a core | 2.5 (21.2) | 9.9 (65.3) | 12 (147) | 15 (88) | 26 (141) |
| `resolver` waits for a core | 2.3 (46.2) | 4.4 (56.7) | 4.6 (41.7) | 4.1 (53.7) | 12 (68) |
| `confirming` waits for a core | 6.1 (67.3) | 9.7 (75.2) | 6.1 (43.4) | 7.3 (53.2) | 4.1 (18.8) |
| `lab-gauges` waits for a core | 1.5 (43.7) | 2.9 (48.4) | 3.2 (42.5) | 2.9 (39.8) | 9.1 (67.0) |
| `freeing` waits for a core | 1.8 (28.4) | 4.9 (117.8) | 3.4 (54.6) | 3.7 (21.8) | 3.0 (16.6) |
| `log` waits for a core | 1.3 (16.1) | 2.2 (23.6) | 1.5 (51.0) | 1.7 (23.8) | 1.2 (8.2) |
| `eras` waits for a core | 0.1 (13.7) | 0.1 (3.6) | 0.1 (2.3) | 0.1 (3.2) | 2.0 (73.2) |
| `audit` waits for a core | 0.1 (13.9) | 0.3 (13.6) | 0.3 (3.7) | 0.2 (4.4) | 1.4 (13.6) |
| `signatures` waits for a core | 0.1 (18.9) | 0.5 (98.5) | 1.0 (144.5) | 1.1 (180.5) | 0.9 (130.3) |
| `fold` waits for a core | 0.0 (0.0) | 0.0 (0.0) | 0.0 (0.0) | 0.0 (0.0) | 0.7 (7.9) |
| `porter` waits for a core | 0.1 (7.8) | 0.2 (10.7) | 0.1 (5.8) | 0.1 (2.9) | 0.5 (142.7) |
| Times a second that `core` gets a core | 170 (1024) | 237 (810) | 205 (892) | 228 (638) | 391 (866) |
| Times a second that `udp-receive` gets a core | 171 (1029) | 217 (983) | 278 (985) | 238 (913) | 505 (944) |
| Times a second that `udp-send` gets a core | 183 (1244) | 333 (2083) | 459 (1828) | 388 (1667) | 712 (1603) |
| Times a second that `lanes` gets a core | 36 (622) | 53 (642) | 83 (577) | 58 (541) | 80 (341) |
| Times a second that `api` gets a core | 163 (731) | 255 (1535) | 309 (1283) | 273 (1229) | 223 (1283) |
| Syncing: store | 53 (476) | 74 (600) | 47 (433) | 55 (535) | 136 (797) |
| Syncing: vote | 40 (216) | 54 (180) | 32 (146) | 39 (121) | 23 (56) |
| Job: assemble | 46 (268) | 125 (742) | 149 (640) | 145 (470) | 161 (545) |
| Job: serve | 0.0 (0.3) | 0.3 (9.5) | 0.6 (36.0) | 0.4 (24.2) | 58 (274) |
| Job: other | 0.0 (4.1) | 0.1 (41.9) | 0.1 (66.6) | 0.0 (14.9) | 31 (236) |
| Job: rebuild |  | 0.0 (19.7) | 0.0 (18.6) | 0.0 (20.1) | 28 (135) |
| Job: execute | 0.0 (0.6) | 0.2 (74.3) | 0.2 (80.6) |  | 24 (247) |
| Step: Held | 21 (105) | 29 (141) | 19 (73) | 21 (77) | 14 (49) |
| Step: Certified | 16 (107) | 25 (185) | 16 (117) | 17 (88) | 15 (73) |
| Step: Segment | 0.0 (0.8) | 0.2 (31.7) | 0.1 (36.6) | 0.1 (72.8) | 25 (217) |
| Step: tick | 0.5 (6.9) | 1.2 (51.0) | 2.3 (188.6) | 1.8 (261.6) | 24 (205) |
| Step: Proposal | 15 (117) | 22 (163) | 18 (69) | 23 (73) | 19 (74) |
| Step: other | 1.8 (19.3) | 4.9 (89.2) | 5.8 (245.2) | 5.1 (266.0) | 22 (274) |
| Step: Chunk |  |  | 0.0 (21.1) | 0.0 (3.2) | 13 (130) |
| Step: written | 10 (102) | 12 (82) | 7.3 (39.8) | 8.3 (60.7) | 7.8 (45.0) |
| Step: done | 5.3 (61.8) | 4.2 (34.3) | 4.1 (60.9) | 3.2 (23.8) | 11 (51) |
| Step: Shard | 0.1 (4.3) | 1.3 (13.0) | 1.3 (16.0) | 1.6 (17.2) | 7.9 (26.1) |
| Step: Status | 0.0 (0.7) | 0.1 (14.8) | 0.1 (13.0) | 0.1 (3.3) | 5.5 (63.2) |
| Step: submit | 0.5 (6.1) | 1.5 (13.8) | 2.6 (21.6) | 2.1 (16.5) | 3.9 (41.1) |
| Step: Call | 0.4 (20.8) | 0.8 (56.8) | 0.5 (16.6) | 1.4 (18.5) | 0.7 (22.3) |
| Step: AskBodies |  | 0.0 (0.4) | 0.0 (0.3) | 0.0 (0.5) | 1.0 (5.1) |
| Step: AskStatus | 0.0 (1.4) | 0.0 (0.7) | 0.0 (1.2) | 0.0 (6.0) | 1.0 (24.7) |
| Step: Pong | 0.4 (5.3) | 0.0 (13.4) | 0.1 (5.9) | 0.1 (24.4) | 0.8 (9.8) |
| Step: Ping | 0.2 (10.5) | 0.2 (4.6) | 0.1 (19.4) | 0.1 (1.8) | 0.7 (10.1) |
| The lab, on the core thread: copy_block | 1.9 (28.6) | 4.6 (36.1) | 4.4 (35.1) | 6.9 (39.1) | 14 (56) |
| Mbit/s sent | 10.0 (53.6) | 27 (66) | 36 (81) | 32 (62) | 51 (103) |
| Datagrams sent a second | 1365 (10772) | 2837 (10874) | 3667 (9977) | 3185 (9293) | 6563 (15519) |
| Mbit/s received | 9.9 (31.0) | 27 (58) | 29 (71) | 32 (86) | 48 (105) |
| Datagrams received a second | 1362 (10681) | 2830 (10415) | 3035 (10197) | 3140 (12292) | 5910 (15750) |
| Most memory, MB | 179 | 259 | 360 | 426 | 546 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | healthy | Frankfurt dies | it stays down | it returns |
|---|---|---|---|---|---|
| 1 | Host 106 in New York: 20% of them, after 726 ms, 65% stolen, 7% idle | Host 212 in Tokyo: 39% of them, after 2876 ms, 51% stolen, 2% idle | Host 34 in Frankfurt: 13% of them, after 49954 ms, 9% stolen, 72% idle | Host 106 in New York: 27% of them, after 1165 ms, 48% stolen, 3% idle | Host 37 in Frankfurt: 14% of them, after 27847 ms, 11% stolen, 4% idle |
| 2 | Host 198 in Singapore: 19% of them, after 709 ms, 54% stolen, 16% idle | Host 106 in New York: 35% of them, after 3344 ms, 57% stolen, 3% idle | Host 48 in Frankfurt: 10% of them, after 45259 ms, 17% stolen, 60% idle | Host 34 in Frankfurt: 13% of them, after 48735 ms, 2% stolen, 91% idle | Host 48 in Frankfurt: 12% of them, after 29786 ms, 11% stolen, 5% idle |
| 3 | Host 212 in Tokyo: 18% of them, after 678 ms, 59% stolen, 11% idle | Host 50 in Frankfurt: 7% of them, after 1231 ms, 48% stolen, 7% idle | Host 50 in Frankfurt: 8% of them, after 43127 ms, 10% stolen, 74% idle | Host 48 in Frankfurt: 9% of them, after 49117 ms, 5% stolen, 88% idle | Host 34 in Frankfurt: 10% of them, after 31549 ms, 12% stolen, 3% idle |
| 4 | Host 50 in Frankfurt: 14% of them, after 735 ms, 59% stolen, 8% idle | Host 191 in Singapore: 5% of them, after 1904 ms, 43% stolen, 11% idle | Host 106 in New York: 7% of them, after 46828 ms, 47% stolen, 4% idle | Host 50 in Frankfurt: 9% of them, after 38758 ms, 12% stolen, 83% idle | Host 21 in Frankfurt: 8% of them, after 28842 ms, 12% stolen, 4% idle |
| 5 | Host 52 in Frankfurt: 9% of them, after 781 ms, 44% stolen, 22% idle | Host 198 in Singapore: 4% of them, after 1105 ms, 46% stolen, 13% idle | Host 7 in Frankfurt: 6% of them, after 43916 ms, 1% stolen, 85% idle | Host 0 in Frankfurt: 6% of them, after 47888 ms, 6% stolen, 89% idle | Host 0 in Frankfurt: 7% of them, after 26288 ms, 11% stolen, 3% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | healthy | Frankfurt dies | it stays down | it returns |
|---|---|---|---|---|---|
| 0 to 5% | 782 / 1663; 58.6%, 40% | 858 / 1327; 49.8%, 0% | 2037 / 7464; 41.2%, 13% | 1286 / 4169; 62.0%, 23% | 5229 / never; 3.4%, 1% |
| 5 to 15% | 782 / 1669; 14.2%, 12% | 897 / 2300; 25.2%, 94% | 3108 / 8490; 41.7%, 73% | 1374 / 5654; 30.6%, 76% | 7059 / never; 82.7%, 70% |
| 15 to 30% | 805 / 1708; 8.8%, 11% | 891 / 1310; 11.0%, 0% | 2815 / 8091; 13.4%, 12% | 1302 / 3375; 5.7%, 0% | 14753 / never; 13.4%, 27% |
| 30% or more | 860 / 1757; 18.4%, 35% | 901 / 2180; 14.0%, 5% | 2137 / 5759; 3.6%, 0% | 1312 / 3055; 1.7%, 0% | 5540 / never; 0.5%, 0% |
