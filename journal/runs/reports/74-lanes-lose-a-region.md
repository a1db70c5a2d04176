# Where the time went: region

Validators: 1200. Hosts: 240. Seed: 1. Violations: 0.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 10,000 | dies | down | returns |
|---|---|---|---|---|---|
| Offered a second | 3000 | 10000 | 10000 | 10000 | 10000 |
| Paid a second | 2208 | 8417 | 8416 | 9091 | 8963 |
| Without a receipt | 1182 | 9684 | 8350 | 14092 | 18183 |
| **The wait** | **790 / 1243** | **826 / 1444** | **1387 / 2774** | **1077 / 1823** | **1002 / 2195** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 814 / 1043 | 814 / 1043 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 462 / 574 | 462 / 574 | 286 / 385 |
| A paid transfer, until its block is cut | 270 / 598 | 267 / 542 | 459 / 1947 | 336 / 985 | 337 / 1377 |
| A paid transfer, until its node reports the block | 523 / 710 | 545 / 1097 | 898 / 1159 | 731 / 1286 | 629 / 1352 |
| A paid transfer, until the receipt is verified | 3 / 24 | 4 / 45 | 6 / 68 | 4 / 41 | 5 / 116 |
| The slowest 1%, until its block is cut | 618 / 805 | 775 / 2318 | 2111 / 4742 | 788 / 1165 | 969 / 2034 |
| The slowest 1%, until its node reports the block | 654 / 1068 | 955 / 1480 | 799 / 1065 | 1251 / 1416 | 1320 / 1486 |
| The slowest 1%, until the receipt is verified | 4 / 57 | 7 / 689 | 10 / 53 | 6 / 59 | 8 / 286 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 10,000 | dies | down | returns |
|---|---|---|---|---|---|
| Coded | 5, 5, 5 (1) | 4, 4, 4 (1) | 8, 8, 8 (1) | 8, 8, 8 (1) | 8, 8, 8 (1) |
| Proposed | 13, 13, 13 (1) | 17, 17, 17 (1) | 28, 28, 28 (1) | 23, 23, 23 (1) | 23, 23, 23 (1) |
| ProposalSeen | 84, 137, 256 (1175) | 80, 143, 504 (1175) | 97, 155, 307 (875) | 105, 152, 325 (875) | 107, 162, 1097 (1165) |
| Gathered |  | 21612, 22680, 37715 (3) | 20720, 32946, 32946 (5) | 11503, 25927, 26025 (3) | 1828, 3885, 5186 (10) |
| Executing |  | 21696, 23627, 37988 (3) | 19004, 19004, 19004 (1) | 818, 818, 818 (1) | 4162, 7821, 9890 (8) |
| BlockValid | 91, 158, 413 (1175) | 99, 164, 875 (1175) | 107, 170, 18680 (876) | 115, 164, 517 (875) | 133, 199, 10069 (1168) |
| VotedToJustify | 142, 180, 366 (1172) | 144, 193, 446 (1164) | 263, 325, 493 (874) | 196, 236, 402 (874) | 171, 216, 436 (1135) |
| Justified | 260, 308, 438 (1175) | 269, 324, 693 (1175) | 523, 17087, 22314 (1175) | 385, 7985, 12581 (1175) | 320, 368, 2742 (1175) |
| Kept | 265, 318, 679 (1175) | 276, 333, 1048 (1175) | 495, 555, 18695 (876) | 379, 419, 725 (875) | 327, 382, 10564 (1168) |
| VotedToFinalize | 398, 441, 589 (1173) | 413, 463, 721 (1170) | 703, 771, 935 (875) | 549, 585, 744 (875) | 481, 519, 791 (1144) |
| Final | 515, 556, 657 (1175) | 534, 583, 928 (1175) | 926, 986, 18683 (883) | 722, 755, 1247 (875) | 620, 660, 2690 (1171) |
| Reported | 518, 564, 842 (1175) | 539, 591, 1244 (1175) | 933, 993, 18695 (876) | 732, 764, 1004 (875) | 625, 675, 10564 (1168) |
| Between cuts, p50 / p99 | 291 / 518 | 286 / 403 | 497 / 1472 | 353 / 901 | 328 / 1294 |
| Transfers, p50 / p99 | 907 / 1391 | 2839 / 4072 | 4913 / 15794 | 3573 / 9786 | 3348 / 13355 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 10,000 | dies | down | returns |
|---|---|---|---|---|---|
| computing | 11, 13, 18 | 16, 19, 24 | 14, 17, 27 | 15, 18, 23 | 20, 28, 39 |
| kernel | 11, 16, 28 | 15, 19, 26 | 13, 20, 26 | 12, 16, 22 | 20, 29, 35 |
| disk | 1, 2, 4 | 1, 2, 3 | 1, 1, 2 | 1, 1, 2 | 1, 1, 2 |
| idle | 73, 81, 84 | 62, 71, 77 | 69, 84, 91 | 68, 93, 96 | 49, 63, 71 |
| stolen | 3, 29, 67 | 4, 30, 69 | 3, 24, 67 | 3, 23, 60 | 5, 30, 60 |
| The lab's clients, ms a second | 15 (62) | 23 (84) | 30 (301) | 32 (291) | 23 (86) |
| They sent late, p50 / p99 ms | 1 / 9 | 1 / 11 | 1 / 7 | 1 / 6 | 1 / 22 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 10,000 | dies | down | returns |
|---|---|---|---|---|---|
| **All threads run** | 122 (392) | 168 (379) | 155 (334) | 156 (332) | 221 (410) |
| `core` runs | 42 (155) | 44 (133) | 29 (78) | 37 (85) | 52 (134) |
| `udp-receive` runs | 24 (95) | 32 (100) | 33 (98) | 32 (96) | 49 (105) |
| `checker` runs | 13 (32) | 29 (70) | 30 (74) | 29 (61) | 31 (62) |
| `udp-send` runs | 11 (97) | 17 (92) | 22 (91) | 17 (82) | 31 (132) |
| `worker` runs | 13 (48) | 21 (48) | 16 (41) | 15 (43) | 21 (43) |
| `api` runs | 6.2 (66.2) | 8.5 (61.8) | 9.1 (89.0) | 9.5 (83.4) | 7.9 (58.0) |
| `background` runs | 0.0 (0.3) | 0.0 (0.2) | 0.0 (0.2) | 0.0 (2.9) | 6.9 (61.5) |
| `disk` runs | 2.9 (9.4) | 3.4 (7.5) | 2.2 (7.6) | 2.7 (7.1) | 4.8 (19.1) |
| `greeter` runs | 2.2 (10.0) | 2.0 (6.0) | 2.0 (5.7) | 2.0 (5.3) | 4.1 (8.0) |
| `lanes` runs | 2.4 (32.7) | 2.6 (27.5) | 3.4 (31.6) | 3.0 (28.6) | 3.3 (26.2) |
| `index` runs | 0.6 (2.3) | 1.5 (3.9) | 1.4 (8.2) | 1.5 (4.9) | 2.6 (13.2) |
| `freeing` runs | 0.4 (3.2) | 1.2 (3.0) | 0.8 (3.6) | 1.1 (3.3) | 0.9 (4.0) |
| `resolver` runs | 1.0 (9.0) | 1.0 (3.6) | 1.0 (4.0) | 1.0 (3.1) | 1.0 (4.8) |
| `confirming` runs | 0.8 (5.0) | 0.8 (4.0) | 0.4 (3.8) | 0.6 (2.4) | 0.7 (4.4) |
| `lab-gauges` runs | 0.8 (14.1) | 0.6 (2.1) | 0.7 (2.7) | 0.6 (3.9) | 0.6 (2.2) |
| Threads too brief to name run | 3 | 3 | 4 | 3 | 5 |
| `api` waits for a core | 36 (522) | 66 (915) | 50 (720) | 54 (648) | 129 (1037) |
| `core` waits for a core | 37 (279) | 55 (404) | 38 (329) | 45 (377) | 129 (786) |
| `udp-receive` waits for a core | 29 (314) | 37 (358) | 32 (367) | 29 (334) | 117 (766) |
| `udp-send` waits for a core | 13 (317) | 20 (284) | 23 (275) | 17 (256) | 83 (645) |
| `checker` waits for a core | 8.8 (250.8) | 24 (578) | 19 (443) | 19 (376) | 77 (1302) |
| `greeter` waits for a core | 3.0 (119.3) | 3.8 (81.3) | 3.1 (92.2) | 2.8 (67.7) | 58 (732) |
| `worker` waits for a core | 9.3 (101.3) | 19 (175) | 14 (136) | 13 (126) | 56 (1353) |
| `background` waits for a core | 0.0 (1.3) | 0.0 (3.5) | 0.0 (0.7) | 0.0 (2.8) | 31 (418) |
| `disk` waits for a core | 9.6 (106.9) | 13 (114) | 8.6 (101.4) | 10 (83) | 25 (254) |
| `lanes` waits for a core | 9.0 (159.4) | 10 (131) | 10.0 (162.4) | 8.7 (101.9) | 19 (343) |
| `confirming` waits for a core | 4.7 (49.5) | 7.2 (114.4) | 4.6 (70.4) | 5.3 (52.2) | 7.7 (54.1) |
| `index` waits for a core | 1.2 (20.8) | 3.0 (31.0) | 2.9 (30.4) | 2.9 (20.9) | 5.3 (58.0) |
| `resolver` waits for a core | 1.5 (107.4) | 2.0 (72.7) | 2.0 (93.0) | 1.7 (35.3) | 5.2 (101.4) |
| `lab-gauges` waits for a core | 1.3 (73.8) | 1.3 (44.1) | 1.3 (50.4) | 1.1 (28.6) | 3.5 (66.0) |
| `freeing` waits for a core | 0.8 (19.6) | 2.5 (36.8) | 1.7 (26.2) | 1.7 (30.1) | 2.6 (59.6) |
| `log` waits for a core | 0.9 (11.3) | 1.6 (29.5) | 1.1 (26.0) | 1.3 (24.9) | 1.7 (19.1) |
| `audit` waits for a core | 0.1 (8.9) | 0.1 (4.1) | 0.1 (4.6) | 0.1 (2.4) | 0.7 (38.8) |
| Times a second that `core` gets a core | 146 (981) | 164 (833) | 120 (760) | 144 (579) | 267 (765) |
| Times a second that `udp-receive` gets a core | 152 (999) | 155 (887) | 166 (831) | 146 (815) | 342 (976) |
| Times a second that `udp-send` gets a core | 101 (1125) | 142 (1230) | 204 (1234) | 144 (1145) | 403 (1841) |
| Times a second that `lanes` gets a core | 37 (462) | 36 (590) | 46 (566) | 37 (568) | 44 (616) |
| Times a second that `api` gets a core | 120 (816) | 161 (909) | 152 (1021) | 164 (1102) | 152 (919) |
| Syncing: store | 52 (439) | 57 (451) | 34 (429) | 43 (411) | 92 (845) |
| Syncing: vote | 42 (336) | 46 (278) | 27 (354) | 37 (284) | 39 (197) |
| Job: assemble | 20 (125) | 37 (201) | 30 (155) | 26 (146) | 42 (171) |
| Job: other |  | 0.0 (0.4) |  | 0.0 (3.4) | 34 (529) |
| Job: execute | 0.0 (0.0) |  | 0.0 (1.5) | 0.0 (2.8) | 8.9 (200.6) |
| Job: serve | 0.0 (0.3) | 0.0 (0.5) | 0.0 (0.3) | 0.0 (2.1) | 3.2 (123.2) |
| Job: rebuild |  |  | 0.0 (0.9) | 0.0 (0.4) | 1.6 (66.0) |
| Step: Held | 22 (145) | 25 (143) | 14 (110) | 19 (112) | 23 (106) |
| Step: Certified | 15 (105) | 19 (96) | 10 (122) | 14 (91) | 22 (118) |
| Step: Proposal | 12 (94) | 13 (78) | 8.4 (74.1) | 13 (98) | 17 (85) |
| Step: written | 9.8 (141.9) | 11 (116) | 6.4 (135.5) | 7.8 (106.5) | 11 (69) |
| Step: done | 5.4 (184.2) | 4.9 (53.2) | 1.4 (54.2) | 1.4 (40.2) | 6.5 (67.2) |
| Step: Chunk |  |  |  |  | 5.9 (149.1) |
| Step: Segment | 0.0 (1.0) | 0.0 (21.2) | 0.0 (0.6) | 0.0 (3.0) | 5.6 (186.8) |
| Step: tick | 0.6 (12.0) | 1.8 (25.1) | 2.1 (22.1) | 1.9 (12.9) | 5.5 (120.4) |
| Step: other | 1.0 (27.8) | 1.6 (19.3) | 2.0 (21.4) | 1.6 (17.5) | 4.9 (111.3) |
| Step: Status | 0.1 (21.7) | 0.1 (4.3) | 0.0 (0.3) | 0.0 (1.6) | 3.7 (102.0) |
| Step: Call | 0.2 (23.1) | 0.4 (31.6) | 1.3 (10.2) | 1.1 (29.4) | 0.9 (11.3) |
| Step: submit | 0.2 (6.5) | 0.5 (7.1) | 0.7 (11.5) | 0.6 (9.0) | 0.5 (6.9) |
| Step: AskStatus | 0.0 (1.9) | 0.0 (1.2) | 0.0 (1.1) | 0.0 (0.6) | 0.6 (7.8) |
| The lab, on the core thread: copy_block | 1.2 (17.8) | 2.1 (24.4) | 1.9 (22.0) | 1.8 (14.8) | 2.7 (45.0) |
| Mbit/s sent | 3.7 (54.2) | 10 (50) | 14 (42) | 10 (33) | 15 (81) |
| Datagrams sent a second | 614 (12329) | 1362 (10495) | 1742 (7962) | 1353 (6713) | 2247 (13336) |
| Mbit/s received | 3.7 (28.7) | 10 (30) | 11 (22) | 10 (20) | 15 (43) |
| Datagrams received a second | 615 (12339) | 1367 (10326) | 1312 (6442) | 1304 (5620) | 2287 (6851) |
| Most memory, MB | 130 | 158 | 161 | 169 | 280 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 10,000 | dies | down | returns |
|---|---|---|---|---|---|
| 1 | Host 27 in Frankfurt: 23% of them, after 832 ms, 67% stolen, 10% idle | Host 27 in Frankfurt: 31% of them, after 998 ms, 69% stolen, 4% idle | Host 196 in Singapore: 41% of them, after 1273 ms, 67% stolen, 7% idle | Host 196 in Singapore: 31% of them, after 920 ms, 60% stolen, 9% idle | Host 27 in Frankfurt: 30% of them, after 6449 ms, 59% stolen, 3% idle |
| 2 | Host 196 in Singapore: 20% of them, after 691 ms, 62% stolen, 10% idle | Host 12 in Frankfurt: 20% of them, after 912 ms, 62% stolen, 7% idle | Host 206 in Tokyo: 16% of them, after 1164 ms, 62% stolen, 11% idle | Host 206 in Tokyo: 17% of them, after 865 ms, 58% stolen, 11% idle | Host 39 in Frankfurt: 24% of them, after 5874 ms, 51% stolen, 3% idle |
| 3 | Host 22 in Frankfurt: 18% of them, after 727 ms, 64% stolen, 9% idle | Host 196 in Singapore: 17% of them, after 914 ms, 60% stolen, 8% idle | Host 232 in Sydney: 6% of them, after 1160 ms, 44% stolen, 23% idle | Host 105 in New York: 9% of them, after 832 ms, 44% stolen, 20% idle | Host 28 in Frankfurt: 23% of them, after 5192 ms, 48% stolen, 3% idle |
| 4 | Host 12 in Frankfurt: 10% of them, after 679 ms, 54% stolen, 17% idle | Host 229 in Sydney: 5% of them, after 750 ms, 32% stolen, 34% idle | Host 58 in Frankfurt: 5% of them, after 19355 ms, 4% stolen, 81% idle | Host 232 in Sydney: 7% of them, after 840 ms, 34% stolen, 32% idle | Host 22 in Frankfurt: 10% of them, after 5867 ms, 48% stolen, 4% idle |
| 5 | Host 199 in Singapore: 8% of them, after 603 ms, 45% stolen, 26% idle | Host 71 in London: 4% of them, after 739 ms, 38% stolen, 20% idle | Host 171 in São Paulo: 5% of them, after 798 ms, 2% stolen, 73% idle | Host 171 in São Paulo: 4% of them, after 764 ms, 11% stolen, 61% idle | Host 23 in Frankfurt: 6% of them, after 6267 ms, 44% stolen, 7% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 10,000 | dies | down | returns |
|---|---|---|---|---|---|
| 0 to 5% | 783 / 1210; 67.8%, 33% | 820 / 1400; 63.7%, 47% | 1377 / 2727; 60.3%, 50% | 1070 / 1806; 63.7%, 56% | 989 / 2129; 47.8%, 28% |
| 5 to 15% | 784 / 1231; 17.8%, 14% | 824 / 1387; 20.1%, 14% | 1399 / 2808; 24.5%, 26% | 1089 / 1848; 23.7%, 26% | 994 / 2302; 33.9%, 49% |
| 15 to 30% | 808 / 1246; 6.4%, 6% | 816 / 1429; 7.9%, 7% | 1380 / 2965; 8.4%, 14% | 1069 / 1822; 7.2%, 7% | 1015 / 2135; 9.6%, 6% |
| 30% or more | 856 / 1536; 8.0%, 45% | 897 / 1807; 8.4%, 31% | 1442 / 2804; 6.8%, 8% | 1112 / 1921; 5.4%, 10% | 1100 / 2299; 8.7%, 15% |
