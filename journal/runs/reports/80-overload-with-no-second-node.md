# Where the time went: peak

Validators: 1200. Hosts: 240. Seed: 1. Violations: 22.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | rising | 30,000 |
|---|---|---|---|
| Offered a second | 10000 | 30000 | 30000 |
| Paid a second | 9145 | 23920 | 21875 |
| Without a receipt | 7 | 1490 | 131655 |
| **The wait** | **906 / 1950** | **1228 / 10247** | **1744 / never** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 292 / 750 | 396 / 992 | 504 / 16583 |
| A paid transfer, until its node reports the block | 600 / 1350 | 788 / 3036 | 830 / 3604 |
| A paid transfer, until the receipt is verified | 8 / 88 | 21 / 306 | 22 / 290 |
| The slowest 1%, until its block is cut | 706 / 3331 | 1183 / 5188 | 17731 / 22423 |
| The slowest 1%, until its node reports the block | 1957 / 10794 | 4268 / 34807 | 1419 / 26473 |
| The slowest 1%, until the receipt is verified | 51 / 1037 | 53 / 11020 | 29 / 27469 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | rising | 30,000 |
|---|---|---|---|
| Coded | 5, 5, 5 (1) | 22, 22, 22 (1) | 20, 20, 20 (1) |
| Proposed | 16, 16, 16 (1) | 79, 79, 79 (1) | 59, 59, 59 (1) |
| ProposalSeen | 82, 146, 1089 (1199) | 152, 219, 1729 (1195) | 166, 233, 3371 (1179) |
| Gathered | 1122, 1122, 1122 (1) | 6001, 25553, 25553 (2) | 5408, 25826, 25826 (3) |
| Executing | 1124, 1124, 1417 (1) | 6393, 32135, 32135 (2) | 6178, 26045, 26045 (3) |
| BlockValid | 103, 181, 3975 (1200) | 224, 468, 32538 (1199) | 192, 349, 25189 (1173) |
| VotedToJustify | 163, 222, 489 (1168) | 222, 299, 532 (1070) | 220, 289, 503 (1079) |
| Justified | 301, 364, 1885 (1200) | 416, 483, 3905 (1200) | 412, 471, 22837 (1200) |
| Kept | 310, 380, 4145 (1200) | 426, 541, 32639 (1199) | 421, 494, 24758 (1173) |
| VotedToFinalize | 454, 517, 828 (1181) | 603, 667, 1039 (1119) | 593, 660, 998 (1123) |
| Final | 583, 648, 1246 (1198) | 781, 830, 2802 (1195) | 763, 829, 20152 (1189) |
| Reported | 591, 658, 4145 (1200) | 792, 851, 32639 (1199) | 773, 841, 24758 (1173) |
| Between cuts, p50 / p99 | 303 / 612 | 406 / 553 | 426 / 2850 |
| Transfers, p50 / p99 | 2984 / 6511 | 12234 / 18295 | 12305 / 27147 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | rising | 30,000 |
|---|---|---|---|
| computing | 19, 23, 35 | 36, 45, 57 | 36, 43, 53 |
| kernel | 16, 21, 29 | 23, 28, 36 | 29, 32, 39 |
| disk | 1, 2, 3 | 1, 1, 1 | 0, 0, 1 |
| idle | 59, 70, 92 | 31, 48, 87 | 26, 39, 88 |
| stolen | 3, 40, 60 | 4, 33, 58 | 6, 27, 58 |
| The lab's clients, ms a second | 13 (281) | 18 (404) | 17 (338) |
| They sent late, p50 / p99 ms | 1 / 9 | 0 / 88 | 0 / 26 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | rising | 30,000 |
|---|---|---|---|
| **All threads run** | 208 (388) | 364 (548) | 352 (515) |
| `checker` runs | 50 (124) | 135 (206) | 108 (170) |
| `worker` runs | 32 (74) | 61 (116) | 51 (95) |
| `udp-receive` runs | 30 (86) | 49 (110) | 58 (137) |
| `core` runs | 46 (126) | 40 (110) | 43 (120) |
| `udp-send` runs | 19 (94) | 31 (101) | 46 (125) |
| `api` runs | 11 (80) | 14 (77) | 13 (80) |
| `disk` runs | 4.3 (10.3) | 6.0 (13.2) | 4.7 (9.8) |
| `lanes` runs | 3.1 (29.8) | 4.7 (56.6) | 5.9 (46.2) |
| `index` runs | 1.9 (10.4) | 4.6 (9.7) | 5.9 (12.0) |
| `background` runs | 0.1 (2.3) | 0.3 (4.4) | 3.4 (13.0) |
| `greeter` runs | 2.5 (8.8) | 2.4 (8.6) | 2.4 (6.0) |
| `freeing` runs | 1.5 (6.7) | 2.0 (7.8) | 1.4 (3.0) |
| `lab-copier` runs | 1.1 (8.4) | 2.0 (8.3) | 1.5 (3.8) |
| `resolver` runs | 1.0 (3.6) | 0.9 (2.7) | 0.9 (2.6) |
| `confirming` runs | 0.8 (3.1) | 0.6 (4.6) | 0.4 (1.0) |
| `lab-gauges` runs | 0.7 (3.2) | 0.7 (3.5) | 0.6 (2.0) |
| Threads too brief to name run | 3 | 9 | 5 |
| `checker` waits for a core | 92 (2012) | 576 (2739) | 564 (2560) |
| `api` waits for a core | 135 (1927) | 436 (2126) | 513 (2086) |
| `udp-receive` waits for a core | 61 (694) | 154 (780) | 253 (858) |
| `worker` waits for a core | 43 (884) | 197 (1056) | 245 (1645) |
| `core` waits for a core | 85 (784) | 160 (886) | 205 (864) |
| `udp-send` waits for a core | 38 (539) | 91 (472) | 202 (639) |
| `lanes` waits for a core | 18 (417) | 37 (742) | 54 (578) |
| `disk` waits for a core | 18 (204) | 28 (173) | 25 (142) |
| `background` waits for a core | 0.3 (45.7) | 1.6 (121.1) | 24 (172) |
| `index` waits for a core | 4.5 (47.8) | 15 (110) | 19 (104) |
| `greeter` waits for a core | 7.5 (173.3) | 14 (213) | 17 (101) |
| `confirming` waits for a core | 9.4 (81.3) | 9.0 (72.2) | 6.2 (27.1) |
| `resolver` waits for a core | 4.4 (105.9) | 7.3 (123.9) | 9.3 (80.7) |
| `lab-copier` waits for a core | 3.6 (47.0) | 8.1 (63.3) | 7.2 (56.5) |
| `freeing` waits for a core | 3.9 (56.7) | 7.4 (144.2) | 5.3 (30.3) |
| `lab-gauges` waits for a core | 3.1 (86.2) | 5.1 (89.0) | 6.9 (57.2) |
| `log` waits for a core | 2.2 (30.3) | 2.1 (38.3) | 1.5 (35.5) |
| `signatures` waits for a core | 0.1 (39.0) | 0.8 (126.6) | 0.8 (143.4) |
| `audit` waits for a core | 0.3 (19.0) | 0.5 (32.5) | 0.6 (16.3) |
| Times a second that `core` gets a core | 162 (933) | 203 (948) | 254 (598) |
| Times a second that `udp-receive` gets a core | 152 (962) | 215 (1023) | 362 (992) |
| Times a second that `udp-send` gets a core | 175 (1341) | 345 (1865) | 508 (1931) |
| Times a second that `lanes` gets a core | 37 (604) | 49 (607) | 64 (486) |
| Times a second that `api` gets a core | 175 (1004) | 229 (1189) | 215 (1329) |
| Syncing: store | 79 (668) | 84 (796) | 70 (529) |
| Syncing: vote | 58 (227) | 50 (172) | 37 (97) |
| Job: assemble | 71 (586) | 229 (917) | 186 (732) |
| Job: rebuild | 0.0 (9.4) | 0.0 (27.2) | 14 (101) |
| Job: serve | 0.1 (5.8) | 0.8 (59.9) | 13 (81) |
| Job: execute | 0.1 (29.6) | 0.1 (129.4) | 5.6 (106.5) |
| Job: other | 0.2 (41.5) | 0.3 (97.2) | 0.7 (75.2) |
| Step: Certified | 28 (200) | 33 (309) | 27 (124) |
| Step: Held | 33 (194) | 32 (146) | 23 (94) |
| Step: Proposal | 21 (195) | 30 (252) | 25 (127) |
| Step: written | 14 (106) | 12 (91) | 10 (65) |
| Step: other | 2.4 (34.2) | 5.5 (108.0) | 11 (260) |
| Step: tick | 0.7 (67.7) | 2.5 (189.9) | 8.5 (266.4) |
| Step: Shard | 0.0 (1.2) | 1.1 (23.8) | 6.5 (27.4) |
| Step: done | 4.7 (61.0) | 4.4 (48.1) | 5.3 (27.1) |
| Step: submit | 0.7 (25.8) | 1.9 (41.1) | 2.4 (43.9) |
| Step: Segment | 0.2 (42.0) | 0.4 (66.2) | 2.2 (99.1) |
| Step: Call | 1.2 (61.8) | 1.3 (109.7) | 0.8 (27.3) |
| Step: Admitted |  |  | 1.1 (24.5) |
| Step: Pong | 0.2 (17.4) | 0.3 (15.6) | 0.7 (20.8) |
| Step: Ping | 0.3 (15.8) | 0.4 (19.1) | 0.6 (26.8) |
| Mbit/s sent | 10 (47) | 27 (62) | 32 (65) |
| Datagrams sent a second | 1295 (10053) | 2725 (10231) | 3783 (10618) |
| Mbit/s received | 10.0 (28.1) | 27 (42) | 31 (74) |
| Datagrams received a second | 1294 (9712) | 2698 (9436) | 3506 (11907) |
| Most memory, MB | 201 | 237 | 471 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | rising | 30,000 |
|---|---|---|---|
| 1 | Host 233 in Sydney: 38% of them, after 2205 ms, 54% stolen, 3% idle | Host 233 in Sydney: 32% of them, after 10562 ms, 46% stolen, 2% idle | Host 87 in London: 25% of them, after 5872 ms, 26% stolen, 2% idle |
| 2 | Host 142 in New York: 31% of them, after 2154 ms, 42% stolen, 3% idle | Host 142 in New York: 22% of them, after 7193 ms, 36% stolen, 3% idle | Host 225 in Tokyo: 19% of them, after 5624 ms, 40% stolen, 2% idle |
| 3 | Host 13 in Frankfurt: 8% of them, after 1230 ms, 60% stolen, 4% idle | Host 32 in Frankfurt: 20% of them, after 7031 ms, 48% stolen, 7% idle | Host 22 in Frankfurt: 18% of them, after 4814 ms, 9% stolen, 8% idle |
| 4 | Host 40 in Frankfurt: 7% of them, after 1790 ms, 59% stolen, 5% idle | Host 13 in Frankfurt: 17% of them, after 8138 ms, 55% stolen, 2% idle | Host 160 in Los Angeles: 8% of them, after 4610 ms, 43% stolen, 2% idle |
| 5 | Host 225 in Tokyo: 2% of them, after 1079 ms, 59% stolen, 4% idle | Host 160 in Los Angeles: 3% of them, after 2669 ms, 53% stolen, 2% idle | Host 97 in New York: 7% of them, after 4247 ms, 37% stolen, 4% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | rising | 30,000 |
|---|---|---|---|
| 0 to 5% | 889 / 1326; 57.2%, 0% | 1201 / 1656; 59.7%, 0% | 1574 / never; 46.5%, 46% |
| 5 to 15% | 895 / 1377; 16.3%, 0% | 1213 / 3050; 22.4%, 1% | 1523 / never; 32.4%, 19% |
| 15 to 30% | 895 / 1377; 11.9%, 0% | 1256 / 1789; 7.6%, 0% | 2646 / never; 14.4%, 22% |
| 30% or more | 1023 / 4695; 14.6%, 99% | 1581 / never; 10.3%, 98% | 4953 / never; 6.7%, 11% |
