# Where the time went: steps

Validators: 1200. Hosts: 240. Seed: 1. Violations: 0.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 3,000 | 10,000 | rising | 30,000 |
|---|---|---|---|---|---|
| Offered a second | 3000 | 3000 | 10000 | 30000 | 30000 |
| Paid a second | 2708 | 3006 | 9713 | 25691 | 30044 |
| Without a receipt | 0 | 0 | 0 | 0 | 0 |
| **The wait** | **715 / 960** | **704 / 955** | **743 / 1922** | **922 / 3019** | **839 / 1327** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 241 / 464 | 239 / 444 | 256 / 1470 | 310 / 2271 | 280 / 630 |
| A paid transfer, until its node reports the block | 471 / 574 | 460 / 587 | 481 / 719 | 612 / 743 | 552 / 741 |
| A paid transfer, until the receipt is verified | 0 / 29 | 0 / 23 | 0 / 43 | 5 / 89 | 3 / 86 |
| The slowest 1%, until its block is cut | 463 / 675 | 437 / 531 | 1570 / 1705 | 2271 / 2271 | 776 / 1297 |
| The slowest 1%, until its node reports the block | 523 / 794 | 553 / 774 | 450 / 523 | 662 / 662 | 736 / 951 |
| The slowest 1%, until the receipt is verified | 0 / 84 | 0 / 51 | 3 / 25 | 88 / 95 | 9 / 318 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 3,000 | 10,000 | rising | 30,000 |
|---|---|---|---|---|---|
| Coded | 2, 2, 2 (1) | 3, 3, 3 (1) | 3, 3, 3 (1) | 11, 11, 11 (1) | 9, 9, 9 (1) |
| Proposed | 8, 8, 8 (1) | 7, 7, 7 (1) | 7, 7, 7 (1) | 39, 39, 39 (1) | 27, 27, 27 (1) |
| ProposalSeen | 74, 132, 204 (1200) | 64, 127, 195 (1200) | 68, 131, 333 (1200) | 119, 158, 1064 (1199) | 111, 162, 1203 (1193) |
| Gathered |  |  | 969, 969, 969 (1) | 24871, 24871, 24871 (1) | 14860, 21258, 21276 (5) |
| Executing | 113, 158, 222 (1199) |  | 981, 981, 981 (1) | 27436, 27436, 27436 (1) | 20060, 24614, 24654 (5) |
| BlockValid | 88, 142, 255 (1200) | 69, 132, 231 (1200) | 82, 148, 474 (1200) | 138, 198, 8839 (1200) | 122, 186, 25032 (1195) |
| VotedToJustify | 124, 172, 248 (1199) | 122, 178, 246 (1200) | 129, 194, 340 (1195) | 164, 220, 419 (1162) | 155, 212, 375 (1175) |
| Justified | 227, 287, 332 (1200) | 224, 289, 334 (1200) | 239, 302, 458 (1200) | 310, 360, 1655 (1200) | 282, 345, 7021 (1200) |
| Kept | 232, 294, 451 (1200) | 229, 296, 418 (1200) | 247, 310, 700 (1200) | 317, 370, 9109 (1200) | 291, 353, 25296 (1195) |
| VotedToFinalize | 354, 407, 473 (1200) | 345, 410, 464 (1200) | 365, 431, 585 (1197) | 460, 523, 763 (1181) | 425, 486, 669 (1181) |
| Final | 454, 514, 546 (1200) | 447, 511, 560 (1200) | 472, 534, 706 (1200) | 587, 651, 1785 (1199) | 543, 606, 3584 (1195) |
| Reported | 458, 520, 621 (1200) | 453, 516, 620 (1200) | 475, 541, 895 (1200) | 595, 661, 9109 (1200) | 551, 614, 25296 (1195) |
| Between cuts, p50 / p99 | 238 / 825 | 242 / 335 | 249 / 1474 | 330 / 397 | 294 / 519 |
| Transfers, p50 / p99 | 734 / 1156 | 734 / 1021 | 2515 / 15478 | 10076 / 12338 | 8964 / 17493 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 3,000 | 10,000 | rising | 30,000 |
|---|---|---|---|---|---|
| computing | 10, 12, 15 | 10, 12, 15 | 15, 18, 21 | 28, 32, 39 | 29, 33, 39 |
| kernel | 11, 15, 21 | 10, 14, 20 | 15, 18, 22 | 26, 30, 39 | 24, 28, 35 |
| disk | 1, 2, 4 | 1, 2, 4 | 1, 2, 4 | 1, 1, 1 | 1, 1, 1 |
| idle | 74, 81, 96 | 75, 81, 96 | 64, 73, 92 | 39, 52, 90 | 40, 50, 85 |
| stolen | 2, 25, 60 | 3, 22, 58 | 4, 27, 59 | 3, 27, 65 | 5, 13, 41 |
| The lab's clients, ms a second | 9.3 (162.1) | 8.8 (129.1) | 13 (233) | 18 (342) | 18 (278) |
| They sent late, p50 / p99 ms | 1 / 7 | 1 / 4 | 1 / 9 | 0 / 44 | 0 / 22 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 3,000 | 10,000 | rising | 30,000 |
|---|---|---|---|---|---|
| **All threads run** | 119 (322) | 115 (289) | 163 (353) | 303 (592) | 293 (448) |
| `checker` runs | 11 (25) | 11 (23) | 29 (60) | 84 (140) | 82 (114) |
| `worker` runs | 10 (26) | 6.9 (15.2) | 18 (37) | 56 (85) | 41 (72) |
| `core` runs | 44 (132) | 46 (93) | 45 (80) | 43 (134) | 45 (89) |
| `udp-receive` runs | 18 (74) | 18 (75) | 26 (85) | 43 (101) | 45 (86) |
| `udp-send` runs | 12 (81) | 10 (83) | 17 (91) | 30 (132) | 32 (90) |
| `api` runs | 6.2 (50.2) | 6.2 (48.8) | 8.7 (53.4) | 12 (66) | 12 (46) |
| `disk` runs | 3.5 (12.6) | 3.5 (9.7) | 4.2 (9.2) | 9.9 (24.2) | 9.1 (14.2) |
| `index` runs | 0.6 (2.7) | 0.7 (1.2) | 1.6 (5.6) | 6.1 (26.2) | 7.5 (10.3) |
| `lanes` runs | 2.7 (26.4) | 3.0 (29.0) | 3.2 (30.0) | 4.2 (27.7) | 4.8 (25.7) |
| `lab-copier` runs | 0.7 (3.7) | 0.7 (1.9) | 0.9 (4.4) | 4.5 (10.5) | 3.7 (6.1) |
| `greeter` runs | 2.0 (5.6) | 2.0 (5.5) | 2.0 (5.4) | 1.9 (10.0) | 2.2 (3.3) |
| `freeing` runs | 0.7 (4.5) | 0.8 (3.0) | 1.2 (3.9) | 1.6 (4.5) | 1.7 (2.3) |
| `background` runs | 0.0 (0.1) | 0.0 (0.0) | 0.0 (0.4) | 0.2 (4.1) | 1.1 (13.8) |
| `resolver` runs | 1.0 (6.9) | 1.0 (5.9) | 1.0 (4.7) | 0.9 (3.1) | 0.9 (1.5) |
| `confirming` runs | 0.9 (4.1) | 0.9 (3.6) | 0.8 (3.1) | 0.7 (3.6) | 0.7 (1.3) |
| `lab-gauges` runs | 0.7 (8.2) | 0.6 (2.2) | 0.6 (3.0) | 0.6 (3.7) | 0.5 (1.0) |
| `audit` runs | 0.1 (1.1) | 0.1 (0.5) | 0.1 (1.8) | 0.1 (1.8) | 0.6 (1.6) |
| Threads too brief to name run | 3 | 3 | 3 | 3 | 3 |
| `api` waits for a core | 34 (382) | 33 (229) | 62 (503) | 220 (1133) | 185 (584) |
| `checker` waits for a core | 7.9 (91.2) | 7.7 (77.9) | 24 (380) | 211 (2392) | 172 (1244) |
| `core` waits for a core | 35 (231) | 35 (230) | 52 (345) | 115 (761) | 112 (727) |
| `worker` waits for a core | 7.8 (68.7) | 4.7 (34.6) | 18 (122) | 106 (739) | 95 (1944) |
| `udp-receive` waits for a core | 24 (184) | 23 (169) | 34 (277) | 94 (750) | 91 (664) |
| `udp-send` waits for a core | 14 (154) | 10 (123) | 21 (219) | 66 (482) | 64 (279) |
| `disk` waits for a core | 11 (79) | 11 (73) | 14 (113) | 32 (325) | 29 (139) |
| `lanes` waits for a core | 8.6 (68.4) | 8.8 (69.4) | 11 (110) | 22 (601) | 22 (179) |
| `index` waits for a core | 1.3 (13.3) | 1.4 (7.4) | 3.0 (22.0) | 13 (147) | 14 (60) |
| `lab-copier` waits for a core | 1.4 (14.0) | 1.5 (11.1) | 2.5 (26.6) | 14 (119) | 11 (42) |
| `greeter` waits for a core | 2.0 (55.7) | 1.9 (25.9) | 3.7 (75.8) | 9.3 (337.5) | 11 (134) |
| `confirming` waits for a core | 5.0 (58.7) | 5.0 (52.1) | 7.0 (73.6) | 10 (156) | 9.3 (34.2) |
| `freeing` waits for a core | 1.5 (16.4) | 1.7 (15.8) | 2.7 (28.5) | 5.5 (185.1) | 4.9 (24.3) |
| `resolver` waits for a core | 1.2 (50.4) | 1.2 (21.3) | 2.1 (51.6) | 5.2 (218.9) | 4.1 (50.4) |
| `lab-gauges` waits for a core | 0.8 (26.5) | 0.7 (12.4) | 1.5 (41.8) | 3.7 (180.9) | 2.8 (38.1) |
| `background` waits for a core | 0.0 (0.5) | 0.0 (0.1) | 0.0 (9.0) | 0.5 (138.3) | 3.1 (95.8) |
| `log` waits for a core | 1.0 (20.5) | 1.0 (9.0) | 1.5 (19.1) | 2.4 (32.9) | 1.9 (7.0) |
| `audit` waits for a core | 0.0 (2.9) | 0.1 (2.4) | 0.1 (20.7) | 0.4 (48.6) | 0.9 (22.8) |
| `signatures` waits for a core | 0.0 (7.4) | 0.0 (15.3) | 0.1 (17.2) | 0.7 (149.2) | 0.5 (78.4) |
| Times a second that `core` gets a core | 153 (1041) | 156 (544) | 170 (516) | 225 (978) | 251 (378) |
| Times a second that `udp-receive` gets a core | 153 (1046) | 142 (860) | 153 (875) | 218 (1106) | 247 (970) |
| Times a second that `udp-send` gets a core | 134 (1151) | 107 (1191) | 164 (1288) | 354 (1968) | 380 (1680) |
| Times a second that `lanes` gets a core | 40 (577) | 41 (530) | 41 (604) | 52 (612) | 54 (631) |
| Times a second that `api` gets a core | 132 (770) | 133 (769) | 172 (1198) | 247 (1412) | 254 (954) |
| Syncing: store | 57 (417) | 54 (384) | 61 (443) | 86 (883) | 81 (642) |
| Syncing: vote | 46 (275) | 49 (219) | 48 (215) | 52 (290) | 51 (116) |
| Job: assemble | 16 (92) | 9.7 (39.7) | 34 (143) | 157 (717) | 112 (270) |
| Job: serve | 0.0 (0.0) | 0.0 (0.0) | 0.0 (3.3) | 0.4 (24.3) | 2.0 (21.6) |
| Job: execute | 0.0 (1.5) |  | 0.0 (0.5) |  | 1.8 (208.6) |
| Job: other |  |  | 0.0 (1.0) | 0.1 (113.3) | 1.1 (107.2) |
| Job: rebuild |  |  | 0.0 (0.1) |  | 0.6 (66.4) |
| Step: Held | 24 (141) | 26 (107) | 26 (114) | 29 (153) | 27 (72) |
| Step: Certified | 17 (75) | 18 (77) | 20 (82) | 24 (220) | 25 (76) |
| Step: Proposal | 13 (76) | 13 (68) | 15 (91) | 24 (272) | 22 (62) |
| Step: written | 11 (86) | 10 (72) | 11 (86) | 12 (86) | 12 (42) |
| Step: other | 1.1 (8.4) | 1.2 (4.8) | 2.0 (10.1) | 4.8 (66.6) | 5.5 (84.2) |
| Step: done | 5.0 (63.5) | 4.0 (47.2) | 4.7 (74.0) | 4.7 (56.4) | 4.6 (39.2) |
| Step: tick | 0.2 (3.6) | 0.2 (1.8) | 0.4 (4.4) | 1.1 (94.6) | 2.0 (76.4) |
| Step: submit | 0.2 (5.5) | 0.2 (5.3) | 0.5 (6.3) | 1.5 (13.0) | 1.4 (7.5) |
| Step: Shard |  |  | 0.0 (0.9) | 1.2 (25.0) | 1.3 (8.0) |
| Step: Segment | 0.0 (0.9) | 0.0 (0.2) | 0.0 (5.0) | 0.1 (38.3) | 1.3 (113.6) |
| Step: Call | 0.2 (7.3) | 0.2 (7.9) | 0.6 (34.4) | 1.0 (101.3) | 0.6 (14.4) |
| Mbit/s sent | 3.9 (52.6) | 3.8 (25.6) | 10 (31) | 27 (90) | 28 (52) |
| Datagrams sent a second | 641 (11988) | 595 (5729) | 1254 (5999) | 2825 (16092) | 2943 (7103) |
| Mbit/s received | 3.9 (29.4) | 3.8 (15.1) | 10 (20) | 27 (51) | 28 (54) |
| Datagrams received a second | 641 (12270) | 595 (5823) | 1253 (5738) | 2816 (13828) | 2907 (7467) |
| Most memory, MB | 110 | 134 | 211 | 242 | 580 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 3,000 | 10,000 | rising | 30,000 |
|---|---|---|---|---|---|
| 1 | Host 237 in Sydney: 14% of them, after 564 ms, 45% stolen, 28% idle | Host 233 in Sydney: 20% of them, after 564 ms, 47% stolen, 24% idle | Host 233 in Sydney: 18% of them, after 669 ms, 55% stolen, 13% idle | Host 22 in Frankfurt: 40% of them, after 5622 ms, 65% stolen, 1% idle | Host 133 in New York: 20% of them, after 22948 ms, 41% stolen, 4% idle |
| 2 | Host 230 in Sydney: 10% of them, after 556 ms, 35% stolen, 36% idle | Host 183 in Singapore: 6% of them, after 573 ms, 25% stolen, 48% idle | Host 22 in Frankfurt: 15% of them, after 747 ms, 59% stolen, 10% idle | Host 233 in Sydney: 38% of them, after 2094 ms, 51% stolen, 3% idle | Host 22 in Frankfurt: 11% of them, after 19384 ms, 20% stolen, 15% idle |
| 3 | Host 16 in Frankfurt: 7% of them, after 603 ms, 48% stolen, 24% idle | Host 196 in Singapore: 5% of them, after 570 ms, 16% stolen, 61% idle | Host 176 in São Paulo: 11% of them, after 721 ms, 42% stolen, 23% idle | Host 214 in Tokyo: 5% of them, after 1136 ms, 42% stolen, 7% idle | Host 81 in London: 10% of them, after 15692 ms, 35% stolen, 12% idle |
| 4 | Host 22 in Frankfurt: 7% of them, after 611 ms, 58% stolen, 13% idle | Host 58 in Frankfurt: 5% of them, after 588 ms, 41% stolen, 32% idle | Host 152 in Los Angeles: 6% of them, after 707 ms, 49% stolen, 18% idle | Host 216 in Tokyo: 4% of them, after 1006 ms, 52% stolen, 5% idle | Host 70 in London: 10% of them, after 4357 ms, 35% stolen, 8% idle |
| 5 | Host 70 in London: 7% of them, after 628 ms, 55% stolen, 17% idle | Host 237 in Sydney: 5% of them, after 574 ms, 26% stolen, 51% idle | Host 128 in New York: 6% of them, after 1229 ms, 39% stolen, 32% idle | Host 70 in London: 4% of them, after 1202 ms, 43% stolen, 6% idle | Host 117 in New York: 7% of them, after 6771 ms, 14% stolen, 26% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 3,000 | 10,000 | rising | 30,000 |
|---|---|---|---|---|---|
| 0 to 5% | 708 / 945; 68.8%, 42% | 692 / 940; 63.4%, 40% | 741 / 1920; 59.0%, 58% | 903 / 1291; 62.9%, 0% | 838 / 1307; 48.0%, 40% |
| 5 to 15% | 726 / 965; 19.3%, 22% | 708 / 955; 17.4%, 17% | 740 / 1921; 25.9%, 25% | 964 / 3022; 23.2%, 100% | 838 / 1357; 47.0%, 52% |
| 15 to 30% | 712 / 950; 4.4%, 3% | 753 / 984; 13.4%, 29% | 754 / 1941; 9.5%, 10% | 941 / 1363; 9.2%, 0% | 870 / 1398; 3.5%, 4% |
| 30% or more | 743 / 1047; 7.5%, 31% | 722 / 997; 5.8%, 13% | 772 / 1918; 5.6%, 5% | 962 / 1590; 4.6%, 0% | 846 / 1397; 1.5%, 1% |
