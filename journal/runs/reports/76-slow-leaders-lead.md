# Where the time went: steps

Validators: 1200. Hosts: 240. Seed: 1. Violations: 11.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| Offered a second | 3000 | 10000 | 30000 | 30000 |
| Paid a second | 2704 | 9773 | 26955 | 25693 |
| Without a receipt | 0 | 0 | 0 | 0 |
| **The wait** | **702 / 966** | **765 / 1308** | **1005 / 1661** | **1255 / 14901** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 233 / 462 | 262 / 724 | 330 / 792 | 511 / 13999 |
| A paid transfer, until its node reports the block | 461 / 597 | 489 / 753 | 642 / 868 | 696 / 1156 |
| A paid transfer, until the receipt is verified | 3 / 23 | 4 / 56 | 12 / 293 | 18 / 536 |
| The slowest 1%, until its block is cut | 465 / 563 | 818 / 1012 | 1017 / 1536 | 14771 / 15868 |
| The slowest 1%, until its node reports the block | 515 / 770 | 536 / 935 | 731 / 1203 | 706 / 922 |
| The slowest 1%, until the receipt is verified | 3 / 113 | 5 / 150 | 90 / 676 | 93 / 2073 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| Coded |  | 15, 15, 15 (1) | 12, 12, 12 (1) | 17, 17, 17 (1) |
| Proposed | 7, 7, 7 (1) | 12, 12, 12 (1) | 32, 32, 32 (1) | 42, 42, 42 (1) |
| ProposalSeen | 72, 132, 203 (1200) | 83, 139, 276 (1200) | 127, 174, 981 (1199) | 142, 202, 1638 (1195) |
| Gathered |  |  | 21542, 22866, 22866 (1) | 18987, 33640, 33640 (2) |
| Executing | 109, 152, 176 (1199) |  | 37918, 38134, 38134 (1) | 31198, 39448, 39448 (1) |
| BlockValid | 82, 141, 248 (1200) | 99, 158, 418 (1200) | 152, 242, 11093 (1200) | 175, 257, 39455 (1196) |
| VotedToJustify | 119, 164, 251 (1200) | 129, 190, 330 (1194) | 174, 240, 459 (1145) | 186, 253, 468 (1150) |
| Justified | 222, 280, 322 (1200) | 243, 305, 411 (1200) | 332, 391, 3251 (1200) | 340, 397, 14355 (1200) |
| Kept | 230, 287, 400 (1200) | 249, 314, 561 (1200) | 341, 410, 11247 (1200) | 349, 407, 39585 (1196) |
| VotedToFinalize | 341, 401, 451 (1200) | 368, 431, 558 (1200) | 488, 549, 796 (1172) | 498, 559, 823 (1173) |
| Final | 446, 500, 537 (1200) | 475, 538, 650 (1200) | 625, 690, 2714 (1199) | 642, 701, 8377 (1196) |
| Reported | 451, 506, 592 (1200) | 481, 547, 739 (1200) | 634, 699, 11247 (1200) | 649, 715, 39585 (1196) |
| Between cuts, p50 / p99 | 246 / 423 | 281 / 557 | 356 / 561 | 358 / 2250 |
| Transfers, p50 / p99 | 753 / 1130 | 2694 / 8094 | 10533 / 15910 | 10446 / 27168 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| computing | 12, 15, 21 | 18, 22, 32 | 33, 41, 49 | 35, 41, 51 |
| kernel | 11, 17, 24 | 16, 21, 28 | 27, 33, 37 | 29, 34, 39 |
| disk | 1, 2, 5 | 1, 2, 4 | 1, 1, 2 | 0, 1, 1 |
| idle | 72, 79, 84 | 61, 70, 76 | 33, 47, 58 | 29, 42, 56 |
| stolen | 2, 17, 54 | 3, 21, 52 | 3, 15, 42 | 4, 13, 44 |
| The lab's clients, ms a second | 18 (56) | 28 (87) | 42 (135) | 60 (169) |
| They sent late, p50 / p99 ms | 1 / 7 | 1 / 11 | 1 / 44 | 1 / 208 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| **All threads run** | 132 (393) | 181 (448) | 326 (518) | 342 (537) |
| `checker` runs | 13 (29) | 32 (64) | 96 (152) | 96 (146) |
| `worker` runs | 11 (24) | 20 (42) | 52 (93) | 59 (96) |
| `udp-receive` runs | 25 (98) | 35 (122) | 56 (111) | 58 (107) |
| `core` runs | 49 (161) | 47 (85) | 43 (92) | 39 (126) |
| `udp-send` runs | 11 (106) | 18 (105) | 35 (112) | 37 (120) |
| `api` runs | 6.8 (55.3) | 9.3 (32.5) | 13 (51) | 18 (38) |
| `lanes` runs | 2.9 (24.3) | 3.1 (32.0) | 4.8 (40.1) | 8.8 (44.7) |
| `index` runs | 0.7 (2.4) | 1.7 (3.1) | 5.7 (19.6) | 6.6 (11.8) |
| `disk` runs | 3.5 (9.8) | 3.6 (8.1) | 4.6 (9.4) | 5.6 (10.2) |
| `lab-copier` runs | 0.8 (2.4) | 1.0 (3.0) | 1.8 (5.2) | 2.5 (6.0) |
| `greeter` runs | 2.3 (5.2) | 2.2 (4.9) | 2.1 (5.3) | 2.1 (3.9) |
| `freeing` runs | 0.7 (3.4) | 1.3 (3.6) | 1.6 (3.5) | 1.4 (2.7) |
| `background` runs | 0.0 (0.0) | 0.0 (0.3) | 0.2 (3.1) | 1.1 (8.9) |
| `resolver` runs | 1.1 (4.8) | 1.0 (2.5) | 1.0 (3.2) | 1.0 (1.8) |
| `confirming` runs | 0.9 (3.4) | 0.8 (2.3) | 0.7 (3.4) | 0.5 (1.4) |
| `lab-gauges` runs | 0.7 (2.9) | 0.6 (1.6) | 0.6 (4.2) | 0.6 (1.1) |
| Threads too brief to name run | 3 | 3 | 7 | 4 |
| `api` waits for a core | 37 (582) | 73 (645) | 292 (1482) | 447 (1390) |
| `checker` waits for a core | 7.8 (104.3) | 29 (340) | 299 (2564) | 404 (2113) |
| `worker` waits for a core | 7.9 (81.1) | 21 (162) | 134 (1130) | 228 (1229) |
| `udp-receive` waits for a core | 27 (192) | 42 (276) | 127 (791) | 165 (809) |
| `core` waits for a core | 39 (257) | 62 (384) | 142 (866) | 150 (862) |
| `udp-send` waits for a core | 12 (162) | 22 (226) | 81 (456) | 107 (451) |
| `lanes` waits for a core | 8.9 (62.4) | 11 (120) | 26 (536) | 49 (510) |
| `disk` waits for a core | 11 (80) | 14 (82) | 23 (129) | 26 (132) |
| `index` waits for a core | 1.5 (10.9) | 3.5 (25.6) | 16 (113) | 19 (81) |
| `lab-copier` waits for a core | 1.7 (14.5) | 2.9 (25.3) | 7.5 (56.7) | 12 (43) |
| `greeter` waits for a core | 2.1 (29.8) | 3.9 (52.8) | 9.5 (110.0) | 11 (70) |
| `confirming` waits for a core | 5.2 (49.9) | 7.2 (48.9) | 8.6 (45.0) | 6.6 (27.4) |
| `resolver` waits for a core | 1.3 (33.9) | 2.2 (33.2) | 5.2 (47.5) | 5.7 (38.8) |
| `freeing` waits for a core | 1.5 (14.4) | 2.8 (31.4) | 5.3 (51.2) | 5.0 (28.6) |
| `background` waits for a core | 0.0 (0.0) | 0.0 (3.1) | 0.6 (21.9) | 5.2 (108.3) |
| `lab-gauges` waits for a core | 0.8 (11.2) | 1.4 (17.4) | 3.4 (32.0) | 3.9 (34.9) |
| `log` waits for a core | 1.1 (19.1) | 1.6 (22.3) | 2.0 (42.3) | 1.5 (11.3) |
| `signatures` waits for a core | 0.0 (20.6) | 0.1 (36.0) | 1.0 (195.9) | 1.5 (159.4) |
| Times a second that `core` gets a core | 157 (801) | 176 (568) | 235 (698) | 236 (435) |
| Times a second that `udp-receive` gets a core | 153 (818) | 165 (866) | 256 (1041) | 298 (937) |
| Times a second that `udp-send` gets a core | 104 (1099) | 153 (1263) | 357 (1755) | 376 (1737) |
| Times a second that `lanes` gets a core | 41 (577) | 38 (542) | 52 (551) | 67 (522) |
| Times a second that `api` gets a core | 132 (818) | 169 (451) | 244 (696) | 304 (652) |
| Syncing: store | 54 (383) | 59 (356) | 73 (481) | 71 (732) |
| Syncing: vote | 47 (209) | 47 (190) | 51 (185) | 40 (95) |
| Job: assemble | 16 (88) | 37 (188) | 179 (779) | 203 (679) |
| Job: serve |  | 0.0 (0.2) | 0.5 (23.2) | 3.5 (29.8) |
| Step: Certified | 19 (74) | 22 (94) | 31 (187) | 27 (130) |
| Step: Held | 25 (109) | 26 (114) | 30 (122) | 24 (68) |
| Step: Proposal | 14 (61) | 15 (81) | 25 (180) | 23 (116) |
| Step: written | 11 (75) | 11 (64) | 12 (85) | 10 (37) |
| Step: other | 1.1 (8.4) | 1.9 (14.6) | 5.8 (99.0) | 8.2 (159.2) |
| Step: done | 5.2 (50.5) | 5.8 (40.0) | 5.3 (30.6) | 4.9 (42.5) |
| Step: tick | 0.3 (4.2) | 0.5 (9.5) | 1.6 (87.3) | 4.4 (195.1) |
| Step: submit | 0.2 (6.0) | 0.6 (4.7) | 1.8 (21.0) | 3.0 (17.0) |
| Step: Shard |  | 0.0 (2.8) | 1.4 (18.0) | 1.8 (11.8) |
| Step: Segment |  | 0.0 (3.2) | 0.1 (44.0) | 1.0 (180.7) |
| Step: Call | 0.2 (9.5) | 0.4 (17.3) | 0.9 (56.4) | 0.6 (21.5) |
| Step: Admitted |  |  |  | 0.6 (8.3) |
| Step: Pong | 0.0 (1.2) | 0.1 (4.9) | 0.2 (3.3) | 0.5 (12.9) |
| Mbit/s sent | 3.6 (54.6) | 10 (31) | 28 (59) | 29 (59) |
| Datagrams sent a second | 598 (12425) | 1367 (6111) | 3275 (9833) | 3434 (10884) |
| Mbit/s received | 3.6 (29.3) | 10 (20) | 28 (54) | 29 (70) |
| Datagrams received a second | 596 (12380) | 1366 (6047) | 3267 (8795) | 3406 (8780) |
| Most memory, MB | 130 | 200 | 239 | 474 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| 1 | Host 195 in Singapore: 17% of them, after 578 ms, 32% stolen, 38% idle | Host 182 in Singapore: 13% of them, after 632 ms, 37% stolen, 25% idle | Host 55 in Frankfurt: 35% of them, after 6249 ms, 30% stolen, 4% idle | Host 113 in New York: 25% of them, after 3435 ms, 25% stolen, 4% idle |
| 2 | Host 218 in Tokyo: 14% of them, after 579 ms, 42% stolen, 25% idle | Host 238 in Sydney: 12% of them, after 634 ms, 45% stolen, 19% idle | Host 22 in Frankfurt: 30% of them, after 2005 ms, 42% stolen, 4% idle | Host 22 in Frankfurt: 23% of them, after 3592 ms, 38% stolen, 3% idle |
| 3 | Host 22 in Frankfurt: 11% of them, after 550 ms, 53% stolen, 15% idle | Host 33 in Frankfurt: 11% of them, after 671 ms, 34% stolen, 33% idle | Host 62 in London: 13% of them, after 1559 ms, 20% stolen, 6% idle | Host 218 in Tokyo: 16% of them, after 3516 ms, 44% stolen, 3% idle |
| 4 | Host 238 in Sydney: 10% of them, after 543 ms, 23% stolen, 50% idle | Host 218 in Tokyo: 9% of them, after 657 ms, 40% stolen, 22% idle | Host 141 in New York: 7% of them, after 1565 ms, 23% stolen, 5% idle | Host 55 in Frankfurt: 8% of them, after 39662 ms, 24% stolen, 2% idle |
| 5 | Host 228 in Sydney: 5% of them, after 524 ms, 15% stolen, 40% idle | Host 195 in Singapore: 8% of them, after 632 ms, 29% stolen, 33% idle | Host 195 in Singapore: 3% of them, after 891 ms, 22% stolen, 22% idle | Host 123 in New York: 6% of them, after 1462 ms, 40% stolen, 5% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 10,000 | rising | 30,000 |
|---|---|---|---|---|
| 0 to 5% | 693 / 956; 61.1%, 40% | 758 / 1298; 59.2%, 53% | 1002 / 1661; 63.6%, 64% | 1222 / 11626; 51.1%, 2% |
| 5 to 15% | 718 / 967; 22.3%, 22% | 767 / 1303; 29.0%, 26% | 999 / 1651; 26.7%, 24% | 1224 / 15621; 39.2%, 85% |
| 15 to 30% | 698 / 947; 11.8%, 7% | 779 / 1318; 6.3%, 7% | 1021 / 1632; 5.8%, 4% | 2012 / 15561; 7.6%, 12% |
| 30% or more | 766 / 1056; 4.7%, 28% | 807 / 1458; 5.5%, 13% | 1088 / 1750; 3.9%, 6% | 1350 / 11544; 2.2%, 0% |
