# Where the time went: a region, rules 10

Validators: 1200. Hosts: 240. Seed: 1. Violations: 0.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 10,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|
| Offered a second | 10000 | 10000 | 10000 | 10000 | 10000 |
| Paid a second | 8879 | 9992 | 9967 | 9709 | 10134 |
| Without a receipt | 0 | 0 | 0 | 0 | 0 |
| **The wait** | **859 / 1135** | **825 / 1048** | **1179 / 1718** | **1147 / 1424** | **961 / 1601** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 814 / 1043 | 814 / 1043 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 462 / 574 | 462 / 574 | 286 / 385 |
| A paid transfer, until its block is cut | 254 / 465 | 241 / 419 | 291 / 749 | 290 / 530 | 282 / 648 |
| A paid transfer, until its node reports the block | 596 / 718 | 576 / 683 | 869 / 1099 | 844 / 950 | 666 / 996 |
| A paid transfer, until the receipt is verified | 5 / 52 | 6 / 59 | 8 / 68 | 8 / 48 | 10 / 124 |
| The slowest 1%, until its block is cut | 460 / 782 | 410 / 656 | 894 / 3017 | 532 / 778 | 672 / 1107 |
| The slowest 1%, until its node reports the block | 691 / 1116 | 663 / 898 | 906 / 1111 | 909 / 1207 | 955 / 1095 |
| The slowest 1%, until the receipt is verified | 32 / 675 | 8 / 134 | 12 / 78 | 7 / 134 | 17 / 304 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 10,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|
| Coded | 5, 5, 5 (1) | 4, 4, 4 (1) | 10, 10, 10 (1) | 11, 11, 11 (1) | 11, 11, 11 (1) |
| Proposed | 16, 16, 16 (1) | 11, 11, 11 (1) | 29, 29, 29 (1) | 23, 23, 23 (1) | 25, 25, 25 (1) |
| ProposalSeen | 107, 139, 693 (1200) | 101, 134, 600 (1200) | 125, 162, 530 (900) | 119, 157, 522 (900) | 120, 157, 969 (1191) |
| Gathered | 989, 989, 989 (1) | 1974, 1974, 1974 (1) | 31862, 40307, 40985 (3) | 30318, 30752, 30752 (1) | 1616, 4496, 6606 (9) |
| Executing | 1000, 1000, 1000 (1) | 2198, 2198, 2198 (1) | 34944, 43418, 43609 (2) |  | 5253, 9600, 11161 (6) |
| BlockValid | 130, 177, 1869 (1200) | 122, 164, 1402 (1200) | 147, 188, 43828 (902) | 135, 177, 1008 (900) | 141, 201, 15439 (1195) |
| VotedToJustify | 173, 234, 491 (1166) | 167, 228, 464 (1179) | 254, 318, 510 (895) | 256, 305, 555 (895) | 188, 245, 541 (1156) |
| Justified | 313, 369, 890 (1200) | 302, 357, 804 (1200) | 480, 16960, 23464 (1200) | 466, 7801, 15153 (1200) | 332, 390, 2941 (1200) |
| Kept | 320, 383, 1930 (1200) | 310, 370, 1597 (1200) | 467, 523, 44018 (902) | 460, 514, 1319 (900) | 342, 408, 15595 (1195) |
| VotedToFinalize | 467, 521, 916 (1182) | 448, 506, 885 (1191) | 663, 723, 941 (897) | 653, 704, 960 (898) | 491, 542, 859 (1172) |
| Final | 593, 657, 1076 (1199) | 572, 625, 1102 (1199) | 862, 916, 17906 (902) | 841, 892, 1142 (900) | 621, 679, 2244 (1197) |
| Reported | 601, 667, 1930 (1200) | 579, 637, 1714 (1200) | 869, 925, 44018 (902) | 850, 904, 1417 (900) | 628, 694, 15595 (1195) |
| Between cuts, p50 / p99 | 293 / 327 | 284 / 305 | 405 / 587 | 405 / 460 | 314 / 490 |
| Transfers, p50 / p99 | 2872 / 3289 | 2832 / 3550 | 3957 / 6093 | 4055 / 4466 | 3200 / 5428 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 10,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|
| computing | 20, 25, 35 | 20, 25, 35 | 18, 24, 30 | 18, 23, 30 | 24, 32, 52 |
| kernel | 17, 22, 33 | 15, 19, 28 | 14, 20, 27 | 12, 17, 29 | 20, 26, 35 |
| disk | 1, 2, 2 | 1, 2, 3 | 1, 1, 2 | 1, 1, 2 | 1, 1, 2 |
| idle | 56, 68, 91 | 57, 68, 93 | 62, 86, 90 | 67, 95, 98 | 45, 62, 91 |
| stolen | 3, 35, 61 | 4, 38, 63 | 3, 29, 61 | 2, 26, 63 | 5, 38, 58 |
| The lab's clients, ms a second | 13 (236) | 13 (232) | 17 (316) | 16 (285) | 14 (270) |
| They sent late, p50 / p99 ms | 1 / 7 | 1 / 22 | 1 / 11 | 1 / 11 | 1 / 13 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 10,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|
| **All threads run** | 217 (488) | 211 (453) | 207 (525) | 197 (553) | 254 (579) |
| `core` runs | 51 (151) | 53 (105) | 43 (127) | 43 (142) | 58 (191) |
| `checker` runs | 51 (117) | 50 (128) | 50 (127) | 49 (155) | 50 (117) |
| `udp-receive` runs | 32 (105) | 31 (103) | 33 (118) | 30 (120) | 44 (121) |
| `worker` runs | 33 (88) | 28 (75) | 27 (72) | 25 (69) | 29 (82) |
| `udp-send` runs | 20 (114) | 17 (100) | 23 (111) | 18 (119) | 30 (157) |
| `api` runs | 11 (74) | 11 (76) | 11 (79) | 12 (75) | 10 (81) |
| `background` runs | 0.0 (3.1) | 0.0 (0.7) | 0.0 (1.7) | 0.0 (3.6) | 6.1 (64.0) |
| `disk` runs | 4.3 (10.1) | 4.5 (10.5) | 3.7 (10.7) | 3.7 (12.5) | 5.6 (16.6) |
| `index` runs | 1.9 (6.3) | 2.1 (5.0) | 2.0 (5.6) | 5.0 (16.0) | 3.9 (22.9) |
| `lanes` runs | 3.2 (29.1) | 3.7 (34.0) | 3.9 (31.2) | 3.6 (30.8) | 3.8 (28.7) |
| `greeter` runs | 2.5 (8.8) | 2.5 (7.5) | 2.4 (6.8) | 2.5 (5.3) | 3.8 (9.7) |
| `freeing` runs | 1.4 (6.4) | 2.0 (7.0) | 1.4 (6.4) | 1.6 (6.1) | 1.8 (6.3) |
| `resolver` runs | 0.9 (3.7) | 1.0 (3.3) | 1.0 (5.0) | 1.0 (4.9) | 1.0 (2.6) |
| `confirming` runs | 0.8 (3.7) | 0.9 (3.6) | 0.6 (2.2) | 0.6 (4.2) | 0.8 (2.0) |
| `lab-gauges` runs | 0.6 (3.8) | 0.6 (1.8) | 0.6 (3.5) | 0.7 (3.7) | 0.6 (2.2) |
| Threads too brief to name run | 3 | 3 | 3 | 3 | 5 |
| `api` waits for a core | 127 (1205) | 110 (989) | 94 (1182) | 93 (917) | 165 (999) |
| `core` waits for a core | 90 (715) | 85 (690) | 69 (682) | 67 (502) | 144 (759) |
| `checker` waits for a core | 94 (1723) | 79 (1383) | 67 (1608) | 60 (1200) | 132 (1385) |
| `udp-receive` waits for a core | 64 (582) | 54 (543) | 55 (656) | 47 (417) | 130 (681) |
| `udp-send` waits for a core | 41 (351) | 28 (258) | 36 (211) | 28 (280) | 90 (428) |
| `worker` waits for a core | 44 (772) | 32 (495) | 29 (462) | 27 (412) | 68 (1953) |
| `greeter` waits for a core | 7.2 (115.6) | 6.3 (79.5) | 5.4 (96.9) | 5.4 (80.2) | 47 (485) |
| `disk` waits for a core | 18 (149) | 18 (155) | 14 (146) | 15 (140) | 26 (182) |
| `background` waits for a core | 0.1 (22.6) | 0.1 (11.8) | 0.1 (30.3) | 0.0 (9.3) | 26 (379) |
| `lanes` waits for a core | 17 (158) | 17 (203) | 15 (154) | 14 (135) | 23 (145) |
| `index` waits for a core | 4.4 (53.5) | 4.6 (53.2) | 4.2 (40.5) | 6.3 (102.8) | 11 (186) |
| `confirming` waits for a core | 9.5 (88.9) | 9.8 (94.8) | 7.3 (62.4) | 7.6 (74.8) | 9.2 (64.2) |
| `resolver` waits for a core | 4.0 (65.7) | 3.6 (49.9) | 3.2 (68.0) | 3.3 (51.6) | 5.3 (48.3) |
| `freeing` waits for a core | 3.4 (62.5) | 4.1 (60.4) | 2.5 (59.3) | 2.6 (44.8) | 4.4 (45.9) |
| `lab-gauges` waits for a core | 3.0 (61.3) | 2.4 (34.4) | 2.1 (57.9) | 2.3 (32.2) | 3.5 (47.2) |
| `log` waits for a core | 2.1 (34.2) | 2.1 (21.9) | 1.6 (21.8) | 1.7 (28.2) | 1.9 (18.3) |
| `eras` waits for a core | 0.1 (9.6) | 0.1 (6.2) | 0.1 (4.8) | 0.1 (5.4) | 1.0 (27.6) |
| `audit` waits for a core | 0.2 (22.4) | 0.2 (6.3) | 0.2 (11.8) | 0.2 (13.4) | 0.9 (17.7) |
| Times a second that `core` gets a core | 182 (1037) | 180 (1089) | 164 (845) | 159 (961) | 267 (973) |
| Times a second that `udp-receive` gets a core | 164 (1037) | 146 (1074) | 180 (911) | 147 (984) | 326 (1011) |
| Times a second that `udp-send` gets a core | 190 (1249) | 155 (1293) | 218 (1266) | 163 (1234) | 366 (1872) |
| Times a second that `lanes` gets a core | 39 (535) | 40 (573) | 43 (576) | 39 (572) | 45 (556) |
| Times a second that `api` gets a core | 184 (1164) | 185 (1132) | 185 (944) | 183 (935) | 176 (1108) |
| Syncing: store | 78 (694) | 81 (756) | 59 (609) | 63 (554) | 102 (741) |
| Syncing: vote | 62 (336) | 67 (324) | 49 (283) | 50 (303) | 57 (255) |
| Job: assemble | 74 (727) | 56 (518) | 55 (557) | 50 (457) | 70 (517) |
| Job: other | 0.0 (13.7) | 0.0 (11.7) | 0.1 (28.0) | 0.0 (7.5) | 24 (378) |
| Job: execute | 0.1 (87.1) | 0.0 (12.6) | 0.0 (19.0) | 0.0 (15.5) | 5.5 (213.8) |
| Job: serve | 0.0 (1.3) | 0.0 (1.6) | 0.0 (2.2) | 0.0 (10.1) | 4.0 (159.1) |
| Job: rebuild | 0.0 (8.7) | 0.0 (0.3) | 0.0 (10.4) | 0.0 (8.8) | 1.4 (74.4) |
| Step: Held | 34 (172) | 35 (153) | 25 (139) | 26 (173) | 32 (136) |
| Step: Certified | 28 (224) | 28 (182) | 20 (186) | 22 (133) | 31 (169) |
| Step: Proposal | 23 (230) | 22 (248) | 19 (159) | 18 (117) | 22 (121) |
| Step: written | 14 (204) | 15 (165) | 11 (113) | 11 (120) | 15 (106) |
| Step: done | 4.3 (93.4) | 3.8 (51.1) | 2.0 (54.2) | 1.4 (32.4) | 6.6 (72.9) |
| Step: other | 3.0 (54.5) | 2.9 (25.8) | 3.1 (56.6) | 2.3 (28.7) | 5.9 (91.3) |
| Step: Chunk |  |  |  |  | 5.4 (108.7) |
| Step: tick | 1.7 (45.2) | 1.7 (29.2) | 1.8 (36.8) | 1.5 (22.9) | 4.6 (119.5) |
| Step: Segment | 0.1 (25.6) | 0.0 (12.5) | 0.1 (20.6) | 0.0 (7.4) | 4.5 (207.6) |
| Step: Status | 0.1 (8.5) | 0.1 (15.2) | 0.1 (9.3) | 0.1 (10.9) | 3.7 (108.2) |
| Step: Call | 1.0 (115.4) | 0.9 (57.8) | 2.1 (31.2) | 1.2 (21.8) | 0.7 (13.5) |
| Step: submit | 0.6 (32.9) | 0.5 (9.1) | 0.7 (8.3) | 0.7 (8.2) | 0.5 (10.0) |
| Step: AskStatus | 0.0 (2.7) | 0.0 (2.4) | 0.0 (2.2) | 0.0 (3.9) | 0.6 (14.2) |
| The lab, on the core thread: copy_block | 2.9 (34.5) | 2.9 (43.0) | 2.5 (37.3) | 2.7 (21.7) | 3.3 (37.1) |
| Mbit/s sent | 10 (55) | 10 (47) | 13 (70) | 10.0 (77.6) | 14 (94) |
| Datagrams sent a second | 1406 (11990) | 1262 (6265) | 1633 (12983) | 1224 (14863) | 2045 (17561) |
| Mbit/s received | 10 (33) | 10 (21) | 11 (33) | 9.8 (35.1) | 14 (42) |
| Datagrams received a second | 1404 (11893) | 1262 (6119) | 1336 (9057) | 1186 (10303) | 2045 (12175) |
| Most memory, MB | 155 | 160 | 176 | 192 | 308 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 10,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|
| 1 | Host 13 in Frankfurt: 28% of them, after 1515 ms, 59% stolen, 4% idle | Host 13 in Frankfurt: 28% of them, after 1269 ms, 63% stolen, 4% idle | Host 233 in Sydney: 34% of them, after 1511 ms, 50% stolen, 3% idle | Host 233 in Sydney: 29% of them, after 1183 ms, 50% stolen, 4% idle | Host 15 in Frankfurt: 25% of them, after 6641 ms, 10% stolen, 3% idle |
| 2 | Host 233 in Sydney: 27% of them, after 1567 ms, 50% stolen, 4% idle | Host 233 in Sydney: 24% of them, after 1333 ms, 51% stolen, 3% idle | Host 13 in Frankfurt: 15% of them, after 43194 ms, 57% stolen, 28% idle | Host 79 in London: 15% of them, after 1209 ms, 63% stolen, 7% idle | Host 13 in Frankfurt: 19% of them, after 9880 ms, 49% stolen, 3% idle |
| 3 | Host 65 in London: 14% of them, after 1296 ms, 61% stolen, 5% idle | Host 225 in Tokyo: 17% of them, after 979 ms, 61% stolen, 4% idle | Host 225 in Tokyo: 11% of them, after 1096 ms, 61% stolen, 5% idle | Host 225 in Tokyo: 11% of them, after 1085 ms, 60% stolen, 6% idle | Host 233 in Sydney: 12% of them, after 1229 ms, 49% stolen, 4% idle |
| 4 | Host 225 in Tokyo: 12% of them, after 1266 ms, 57% stolen, 5% idle | Host 204 in Tokyo: 6% of them, after 968 ms, 58% stolen, 8% idle | Host 117 in New York: 4% of them, after 1058 ms, 56% stolen, 9% idle | Host 117 in New York: 7% of them, after 1088 ms, 57% stolen, 8% idle | Host 16 in Frankfurt: 10% of them, after 7119 ms, 9% stolen, 19% idle |
| 5 | Host 204 in Tokyo: 7% of them, after 1272 ms, 54% stolen, 11% idle | Host 65 in London: 6% of them, after 1064 ms, 53% stolen, 11% idle | Host 6 in Frankfurt: 4% of them, after 32000 ms, 36% stolen, 49% idle | Host 95 in London: 6% of them, after 1193 ms, 22% stolen, 44% idle | Host 6 in Frankfurt: 9% of them, after 4276 ms, 34% stolen, 7% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 10,000 | Frankfurt dies | it is down | it returns |
|---|---|---|---|---|---|
| 0 to 5% | 850 / 1075; 61.9%, 11% | 822 / 1029; 58.5%, 25% | 1182 / 1711; 63.8%, 60% | 1149 / 1419; 67.4%, 57% | 957 / 1594; 51.4%, 46% |
| 5 to 15% | 853 / 1091; 15.6%, 7% | 825 / 1038; 18.9%, 14% | 1167 / 1699; 16.6%, 14% | 1126 / 1408; 14.2%, 7% | 948 / 1593; 24.3%, 21% |
| 15 to 30% | 863 / 1098; 12.0%, 3% | 832 / 1054; 7.7%, 9% | 1173 / 1670; 11.6%, 8% | 1147 / 1459; 11.4%, 17% | 974 / 1581; 7.8%, 6% |
| 30% or more | 927 / 1404; 10.5%, 78% | 830 / 1125; 14.9%, 50% | 1198 / 2057; 8.0%, 16% | 1171 / 1465; 7.1%, 17% | 994 / 1652; 16.4%, 25% |
