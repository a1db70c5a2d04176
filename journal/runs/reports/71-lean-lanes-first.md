# Where the time went: steps

Validators: 1200. Hosts: 240. Seed: 1. Violations: 16.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| Offered a second | 3000 | 3000 | 10000 | 20000 | 30000 |
| Paid a second | 2507 | 3008 | 9591 | 16141 | 9363 |
| Without a receipt | 0 | 0 | 0 | 5057 | 506086 |
| **The wait** | **832 / 1156** | **852 / 1825** | **869 / 1468** | **2050 / never** | **never / never** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 270 / 515 | 272 / 1252 | 281 / 586 | 1050 / 4728 | 4816 / 28227 |
| A paid transfer, until its node reports the block | 553 / 733 | 567 / 803 | 578 / 795 | 758 / 2600 | 1011 / 1631 |
| A paid transfer, until the receipt is verified | 3 / 27 | 4 / 36 | 5 / 71 | 18 / 387 | 12 / 122 |
| The slowest 1%, until its block is cut | 459 / 666 | 1332 / 1464 | 891 / 4824 | 6790 / 25713 | 29913 / 36599 |
| The slowest 1%, until its node reports the block | 822 / 1279 | 570 / 1905 | 1000 / 2514 | 1076 / 18531 | 959 / 1613 |
| The slowest 1%, until the receipt is verified | 10 / 420 | 5 / 496 | 60 / 904 | 75 / 4541 | 12 / 158 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| Coded | 5, 5, 5 (1) | 4, 4, 4 (1) | 6, 6, 6 (1) | 20, 28, 28 (1) | 154, 154, 154 (1) |
| Proposed | 13, 13, 13 (1) | 10, 10, 10 (1) | 21, 21, 21 (1) | 42, 69, 69 (1) | 209, 209, 209 (1) |
| ProposalSeen | 86, 141, 388 (1200) | 73, 140, 437 (1200) | 92, 150, 725 (1200) | 147, 209, 850 (1200) | 333, 392, 1426 (1195) |
| Gathered |  | 1040, 1040, 1040 (1) | 651, 812, 812 (1) | 1463, 1463, 1463 (1) | 1527, 2029, 2029 (1) |
| Executing | 87, 112, 252 (1199) | 1051, 1051, 1051 (1) | 703, 868, 868 (1) | 2193, 2193, 2193 (1) | 3267, 4320, 4836 (1) |
| BlockValid | 94, 161, 522 (1200) | 84, 154, 606 (1200) | 117, 183, 1413 (1200) | 174, 278, 2620 (1200) | 372, 587, 8179 (1195) |
| VotedToJustify | 147, 192, 367 (1192) | 151, 210, 481 (1193) | 152, 208, 482 (1176) | 226, 289, 517 (1142) | 361, 454, 762 (1096) |
| Justified | 269, 323, 534 (1200) | 280, 343, 621 (1200) | 283, 345, 915 (1200) | 378, 437, 1305 (1200) | 531, 606, 13604 (1200) |
| Kept | 282, 336, 800 (1200) | 289, 356, 1020 (1200) | 290, 356, 1753 (1200) | 391, 450, 2906 (1200) | 545, 665, 8286 (1195) |
| VotedToFinalize | 416, 473, 669 (1197) | 427, 491, 784 (1195) | 435, 498, 801 (1188) | 555, 608, 1051 (1174) | 713, 764, 1105 (1165) |
| Final | 535, 592, 842 (1200) | 555, 613, 909 (1200) | 562, 620, 1082 (1200) | 702, 770, 1351 (1200) | 844, 896, 12910 (1199) |
| Reported | 542, 600, 980 (1200) | 563, 625, 1265 (1200) | 569, 629, 1908 (1200) | 710, 779, 2906 (1200) | 855, 913, 8286 (1195) |
| Between cuts, p50 / p99 | 299 / 421 | 284 / 1308 | 303 / 387 | 370 / 2597 | 701 / 2741 |
| Transfers, p50 / p99 | 911 / 1145 | 885 / 3776 | 3026 / 4497 | 6881 / 27174 | 5636 / 27152 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| computing | 12, 15, 19 | 13, 15, 20 | 20, 24, 32 | 28, 34, 45 | 32, 39, 53 |
| kernel | 13, 17, 26 | 12, 16, 20 | 16, 21, 25 | 23, 28, 34 | 22, 26, 32 |
| disk | 2, 3, 8 | 2, 3, 7 | 1, 2, 5 | 1, 1, 1 | 0, 1, 1 |
| idle | 65, 77, 83 | 64, 78, 82 | 54, 67, 73 | 41, 53, 63 | 35, 48, 60 |
| stolen | 7, 37, 68 | 8, 36, 69 | 4, 30, 68 | 4, 21, 62 | 7, 25, 69 |
| The lab's clients, ms a second | 16 (59) | 16 (56) | 23 (96) | 26 (113) | 37 (131) |
| They sent late, p50 / p99 ms | 1 / 13 | 1 / 13 | 1 / 36 | 1 / 44 | 1 / 72 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| **All threads run** | 148 (416) | 142 (322) | 211 (420) | 301 (501) | 327 (555) |
| `checker` runs | 21 (65) | 19 (53) | 48 (104) | 97 (163) | 100 (153) |
| `worker` runs | 17 (47) | 12 (28) | 30 (71) | 51 (101) | 69 (148) |
| `udp-receive` runs | 27 (104) | 29 (85) | 37 (113) | 50 (112) | 46 (114) |
| `core` runs | 47 (168) | 47 (121) | 48 (100) | 34 (108) | 32 (82) |
| `udp-send` runs | 12 (88) | 12 (82) | 18 (96) | 29 (102) | 31 (106) |
| `lanes` runs | 2.8 (30.6) | 3.2 (29.0) | 3.1 (27.9) | 3.9 (30.2) | 16 (71) |
| `api` runs | 6.5 (71.1) | 6.3 (69.7) | 8.5 (97.5) | 9.9 (92.3) | 14 (94) |
| `disk` runs | 3.8 (11.7) | 3.7 (8.8) | 5.3 (11.6) | 5.7 (12.3) | 3.6 (7.2) |
| `index` runs | 0.7 (2.5) | 0.8 (5.4) | 1.9 (5.3) | 3.5 (12.2) | 3.9 (7.9) |
| `lab-copier` runs | 0.9 (5.1) | 0.9 (5.6) | 1.7 (7.1) | 3.1 (10.8) | 1.6 (6.6) |
| `background` runs | 0.0 (0.6) | 0.0 (2.6) | 0.1 (2.5) | 3.0 (18.3) | 0.4 (7.3) |
| `greeter` runs | 2.4 (11.8) | 2.4 (8.4) | 2.1 (5.3) | 2.1 (9.6) | 2.1 (5.3) |
| `freeing` runs | 0.8 (4.5) | 1.2 (6.0) | 2.0 (5.9) | 1.4 (10.8) | 0.9 (2.1) |
| `resolver` runs | 1.1 (6.7) | 1.1 (8.1) | 1.0 (5.7) | 1.0 (15.7) | 1.0 (8.9) |
| `confirming` runs | 0.9 (5.8) | 0.9 (5.8) | 0.8 (2.7) | 0.4 (2.4) | 0.3 (1.1) |
| `lab-gauges` runs | 0.7 (3.9) | 0.7 (5.0) | 0.6 (2.9) | 0.6 (5.7) | 0.6 (2.5) |
| Threads too brief to name run | 3 | 3 | 3 | 5 | 4 |
| `checker` waits for a core | 22 (5441) | 18 (382) | 67 (1579) | 253 (2267) | 449 (2386) |
| `api` waits for a core | 54 (738) | 57 (693) | 108 (1260) | 208 (1371) | 351 (1393) |
| `udp-receive` waits for a core | 40 (368) | 44 (388) | 59 (592) | 106 (657) | 150 (833) |
| `worker` waits for a core | 15 (217) | 11 (109) | 37 (407) | 118 (1218) | 136 (1540) |
| `core` waits for a core | 52 (378) | 56 (458) | 83 (681) | 102 (572) | 109 (838) |
| `udp-send` waits for a core | 19 (248) | 20 (320) | 33 (395) | 71 (429) | 100 (571) |
| `lanes` waits for a core | 13 (133) | 14 (152) | 16 (259) | 24 (382) | 58 (523) |
| `disk` waits for a core | 14 (133) | 15 (137) | 20 (231) | 20 (213) | 15 (235) |
| `greeter` waits for a core | 4.6 (121.4) | 5.2 (155.8) | 7.2 (198.6) | 10.0 (284.6) | 12 (301) |
| `lab-copier` waits for a core | 2.3 (35.3) | 2.6 (34.8) | 5.1 (55.1) | 12 (120) | 6.7 (112.0) |
| `index` waits for a core | 1.9 (18.6) | 2.1 (22.6) | 4.8 (60.5) | 11 (80) | 11 (82) |
| `confirming` waits for a core | 7.5 (75.8) | 8.1 (112.6) | 9.5 (105.6) | 6.3 (72.4) | 6.0 (47.1) |
| `resolver` waits for a core | 2.5 (51.5) | 2.7 (61.1) | 3.8 (99.4) | 5.4 (194.7) | 7.1 (218.4) |
| `background` waits for a core | 0.0 (5.2) | 0.1 (38.8) | 0.2 (40.0) | 6.0 (371.5) | 2.6 (163.2) |
| `lab-gauges` waits for a core | 1.7 (28.7) | 1.9 (46.1) | 2.6 (71.0) | 4.0 (129.1) | 5.2 (193.8) |
| `freeing` waits for a core | 2.1 (69.3) | 2.9 (58.6) | 4.7 (80.4) | 3.8 (65.4) | 2.6 (33.6) |
| `log` waits for a core | 1.6 (39.7) | 1.8 (31.8) | 2.3 (36.2) | 1.9 (60.2) | 1.4 (16.6) |
| Times a second that `core` gets a core | 134 (1071) | 142 (873) | 165 (775) | 193 (685) | 164 (422) |
| Times a second that `udp-receive` gets a core | 140 (1113) | 150 (905) | 159 (879) | 230 (986) | 246 (925) |
| Times a second that `udp-send` gets a core | 105 (1142) | 105 (1201) | 167 (1326) | 310 (1736) | 320 (1742) |
| Times a second that `lanes` gets a core | 37 (491) | 38 (457) | 37 (586) | 46 (586) | 90 (517) |
| Times a second that `api` gets a core | 120 (754) | 118 (754) | 161 (1140) | 179 (1069) | 229 (1158) |
| Syncing: store | 83 (630) | 86 (682) | 85 (871) | 58 (532) | 52 (567) |
| Syncing: vote | 55 (367) | 63 (369) | 53 (248) | 28 (96) | 22 (74) |
| Job: assemble | 30 (179) | 20 (127) | 64 (466) | 142 (796) | 178 (733) |
| Job: serve | 0.0 (0.1) | 0.0 (0.9) | 0.1 (3.4) | 5.1 (47.1) | 0.9 (21.2) |
| Job: rebuild |  | 0.0 (1.4) | 0.0 (3.2) | 0.3 (31.2) | 3.2 (33.1) |
| Job: execute | 0.0 (5.7) | 0.0 (3.8) | 0.0 (7.9) | 0.1 (24.5) | 1.8 (73.3) |
| Step: Held | 29 (186) | 32 (145) | 30 (135) | 16 (65) | 15 (54) |
| Step: Certified | 22 (151) | 23 (174) | 27 (185) | 17 (142) | 16 (118) |
| Step: Proposal | 16 (127) | 16 (105) | 19 (187) | 16 (110) | 18 (85) |
| Step: written | 14 (120) | 15 (166) | 13 (131) | 7.0 (86.7) | 7.3 (44.4) |
| Step: tick | 0.8 (15.8) | 0.8 (8.2) | 3.1 (59.0) | 10.0 (64.9) | 6.8 (199.8) |
| Step: done | 7.1 (86.1) | 4.8 (45.3) | 6.0 (50.5) | 3.1 (32.6) | 4.2 (24.1) |
| Step: other | 1.1 (18.9) | 1.2 (14.5) | 2.1 (29.8) | 3.3 (36.3) | 3.4 (167.2) |
| Step: submit | 0.2 (6.6) | 0.2 (10.0) | 0.5 (10.3) | 1.1 (21.3) | 1.7 (28.8) |
| Step: Shard |  | 0.0 (0.0) | 0.0 (0.7) | 0.7 (29.5) | 1.5 (17.9) |
| Step: Call | 0.5 (45.8) | 0.5 (28.7) | 0.9 (44.1) | 0.8 (37.6) | 1.0 (18.3) |
| Step: Segment | 0.0 (0.3) | 0.0 (13.4) | 0.1 (40.6) | 0.9 (17.1) | 0.7 (60.5) |
| Mbit/s sent | 3.6 (52.8) | 3.8 (42.6) | 10 (34) | 21 (46) | 19 (38) |
| Datagrams sent a second | 598 (12219) | 646 (9900) | 1393 (6894) | 2507 (8286) | 2337 (7109) |
| Mbit/s received | 3.6 (28.3) | 3.8 (21.6) | 10 (23) | 20 (35) | 19 (31) |
| Datagrams received a second | 597 (12102) | 646 (8716) | 1392 (7129) | 2441 (8390) | 2337 (9992) |
| Most memory, MB | 109 | 131 | 173 | 276 | 373 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| 1 | Host 231 in Sydney: 22% of them, after 830 ms, 66% stolen, 8% idle | Host 27 in Frankfurt: 25% of them, after 996 ms, 69% stolen, 5% idle | Host 231 in Sydney: 38% of them, after 1359 ms, 68% stolen, 2% idle | Host 231 in Sydney: 25% of them, after 1660 ms, 56% stolen, 3% idle | Host 231 in Sydney: 38% of them, after 5059 ms, 58% stolen, 2% idle |
| 2 | Host 27 in Frankfurt: 22% of them, after 905 ms, 68% stolen, 6% idle | Host 231 in Sydney: 22% of them, after 897 ms, 67% stolen, 8% idle | Host 27 in Frankfurt: 21% of them, after 1063 ms, 62% stolen, 4% idle | Host 86 in London: 22% of them, after 2944 ms, 62% stolen, 2% idle | Host 129 in New York: 13% of them, after 2310 ms, 40% stolen, 5% idle |
| 3 | Host 34 in Frankfurt: 12% of them, after 848 ms, 63% stolen, 9% idle | Host 187 in Singapore: 14% of them, after 920 ms, 58% stolen, 13% idle | Host 34 in Frankfurt: 10% of them, after 1101 ms, 48% stolen, 11% idle | Host 27 in Frankfurt: 20% of them, after 1744 ms, 50% stolen, 4% idle | Host 27 in Frankfurt: 9% of them, after 2066 ms, 48% stolen, 5% idle |
| 4 | Host 7 in Frankfurt: 9% of them, after 767 ms, 60% stolen, 12% idle | Host 34 in Frankfurt: 8% of them, after 963 ms, 65% stolen, 8% idle | Host 166 in Los Angeles: 8% of them, after 885 ms, 62% stolen, 4% idle | Host 151 in Los Angeles: 9% of them, after 1611 ms, 15% stolen, 7% idle | Host 14 in Frankfurt: 5% of them, after 2584 ms, 35% stolen, 6% idle |
| 5 | Host 187 in Singapore: 5% of them, after 728 ms, 58% stolen, 11% idle | Host 86 in London: 7% of them, after 910 ms, 39% stolen, 34% idle | Host 210 in Tokyo: 7% of them, after 1158 ms, 49% stolen, 15% idle | Host 129 in New York: 7% of them, after 2779 ms, 39% stolen, 5% idle | Host 151 in Los Angeles: 4% of them, after 1791 ms, 12% stolen, 9% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 3,000 | 10,000 | 20,000 | 30,000 |
|---|---|---|---|---|---|
| 0 to 5% | 813 / 1079; 40.3%, 0% | 835 / 1802; 37.5%, 30% | 853 / 1115; 51.3%, 0% | 1925 / 4742; 43.2%, 4% | never / never; 28.5%, 25% |
| 5 to 15% | 829 / 1096; 22.4%, 0% | 844 / 1796; 28.3%, 22% | 859 / 1113; 24.1%, 0% | 2120 / never; 40.1%, 86% | never / never; 48.6%, 53% |
| 15 to 30% | 832 / 1092; 20.6%, 2% | 859 / 1829; 21.9%, 22% | 897 / 1166; 16.5%, 0% | 2032 / 7654; 12.0%, 4% | never / never; 16.8%, 15% |
| 30% or more | 899 / 1430; 16.7%, 97% | 924 / 1972; 12.4%, 24% | 987 / 3880; 8.2%, 99% | 2899 / never; 4.7%, 4% | never / never; 6.1%, 5% |
