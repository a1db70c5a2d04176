# Where the time went: peak

Validators: 1200. Hosts: 240. Seed: 1. Violations: 22.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | rising | 30,000 |
|---|---|---|---|
| Offered a second | 10000 | 30000 | 30000 |
| Paid a second | 9136 | 19248 | 16091 |
| Without a receipt | 0 | 0 | 362558 |
| **The wait** | **913 / 1297** | **1959 / 6768** | **19206 / never** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 283 / 557 | 1084 / 5882 | 3340 / 25222 |
| A paid transfer, until its node reports the block | 624 / 803 | 824 / 1130 | 968 / 1488 |
| A paid transfer, until the receipt is verified | 6 / 60 | 20 / 477 | 19 / 304 |
| The slowest 1%, until its block is cut | 570 / 925 | 7049 / 11051 | 26951 / 34740 |
| The slowest 1%, until its node reports the block | 765 / 1247 | 1012 / 1130 | 952 / 1420 |
| The slowest 1%, until the receipt is verified | 19 / 347 | 70 / 112 | 19 / 103 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | rising | 30,000 |
|---|---|---|---|
| Coded | 6, 6, 6 (1) | 27, 27, 27 (1) | 78, 78, 78 (1) |
| Proposed | 18, 18, 18 (1) | 95, 95, 95 (1) | 131, 131, 131 (1) |
| ProposalSeen | 80, 148, 824 (1200) | 188, 251, 4562 (1198) | 276, 336, 4251 (1158) |
| Gathered | 1231, 1314, 1314 (1) | 36496, 36496, 36496 (1) | 10294, 26625, 28382 (10) |
| Executing | 1644, 1644, 1644 (1) | 1174, 9530, 9530 (1) | 11037, 23332, 24115 (7) |
| BlockValid | 102, 191, 2390 (1200) | 218, 497, 22558 (1197) | 332, 680, 21124 (1152) |
| VotedToJustify | 163, 237, 504 (1167) | 246, 325, 545 (1043) | 319, 435, 719 (1025) |
| Justified | 316, 383, 1113 (1200) | 434, 504, 8328 (1200) | 547, 624, 17216 (1199) |
| Kept | 322, 403, 2650 (1200) | 458, 605, 22735 (1197) | 560, 762, 21407 (1152) |
| VotedToFinalize | 474, 541, 896 (1182) | 627, 702, 1050 (1136) | 795, 854, 1242 (1098) |
| Final | 611, 673, 1148 (1199) | 796, 858, 8121 (1198) | 997, 1057, 16802 (1185) |
| Reported | 617, 692, 2650 (1200) | 810, 890, 22735 (1197) | 1014, 1078, 21407 (1152) |
| Between cuts, p50 / p99 | 317 / 615 | 420 / 1405 | 547 / 1785 |
| Transfers, p50 / p99 | 3132 / 3907 | 10813 / 22546 | 9817 / 27144 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | rising | 30,000 |
|---|---|---|---|
| computing | 19, 23, 31 | 35, 42, 53 | 37, 43, 51 |
| kernel | 16, 21, 32 | 23, 28, 37 | 30, 33, 38 |
| disk | 1, 2, 3 | 0, 1, 1 | 0, 0, 1 |
| idle | 57, 69, 92 | 31, 46, 82 | 21, 35, 72 |
| stolen | 4, 44, 64 | 6, 38, 69 | 8, 31, 59 |
| The lab's clients, ms a second | 14 (250) | 23 (483) | 33 (752) |
| They sent late, p50 / p99 ms | 1 / 72 | 0 / 11 | 0 / 36 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | rising | 30,000 |
|---|---|---|---|
| **All threads run** | 216 (462) | 351 (547) | 363 (523) |
| `checker` runs | 52 (119) | 134 (208) | 107 (156) |
| `udp-receive` runs | 31 (96) | 48 (96) | 61 (123) |
| `worker` runs | 34 (77) | 52 (95) | 57 (110) |
| `core` runs | 47 (149) | 33 (94) | 36 (108) |
| `udp-send` runs | 19 (95) | 31 (110) | 47 (123) |
| `api` runs | 11 (73) | 15 (86) | 18 (76) |
| `lanes` runs | 3.2 (30.2) | 5.7 (50.5) | 13 (51) |
| `disk` runs | 4.4 (11.8) | 5.0 (11.2) | 3.8 (7.5) |
| `index` runs | 2.0 (6.5) | 3.7 (12.6) | 4.8 (8.4) |
| `background` runs | 0.1 (3.1) | 0.3 (7.2) | 3.9 (10.1) |
| `greeter` runs | 2.6 (9.7) | 2.4 (11.0) | 2.4 (6.5) |
| `lab-copier` runs | 1.1 (3.6) | 1.6 (6.2) | 1.3 (3.6) |
| `freeing` runs | 1.5 (10.5) | 1.6 (7.9) | 1.1 (2.6) |
| `resolver` runs | 1.0 (7.8) | 1.0 (6.0) | 0.9 (2.8) |
| `confirming` runs | 0.8 (3.1) | 0.5 (2.4) | 0.4 (1.3) |
| `lab-gauges` runs | 0.7 (2.7) | 0.7 (3.8) | 0.6 (3.4) |
| Threads too brief to name run | 3 | 14 | 4 |
| `checker` waits for a core | 104 (1962) | 673 (2721) | 793 (2353) |
| `api` waits for a core | 140 (1258) | 460 (1769) | 668 (2240) |
| `udp-receive` waits for a core | 67 (598) | 170 (888) | 310 (875) |
| `worker` waits for a core | 46 (713) | 194 (1476) | 286 (1993) |
| `udp-send` waits for a core | 42 (498) | 105 (605) | 237 (605) |
| `core` waits for a core | 93 (749) | 145 (836) | 211 (891) |
| `lanes` waits for a core | 19 (254) | 41 (688) | 102 (642) |
| `background` waits for a core | 0.3 (22.0) | 3.6 (425.5) | 28 (116) |
| `disk` waits for a core | 20 (162) | 24 (197) | 24 (127) |
| `greeter` waits for a core | 8.6 (118.1) | 15 (373) | 21 (146) |
| `index` waits for a core | 4.7 (50.0) | 15 (91) | 18 (106) |
| `resolver` waits for a core | 4.8 (57.9) | 8.4 (179.3) | 12 (78) |
| `confirming` waits for a core | 11 (73) | 8.0 (57.7) | 6.7 (23.8) |
| `lab-gauges` waits for a core | 3.4 (64.1) | 6.4 (224.4) | 8.4 (71.1) |
| `lab-copier` waits for a core | 3.9 (47.4) | 7.3 (61.0) | 7.6 (45.5) |
| `freeing` waits for a core | 4.4 (53.7) | 5.6 (128.0) | 6.0 (30.1) |
| `log` waits for a core | 2.4 (43.8) | 2.0 (36.5) | 1.7 (23.5) |
| `signatures` waits for a core | 0.2 (37.9) | 1.1 (185.3) | 1.5 (211.6) |
| `audit` waits for a core | 0.3 (14.3) | 0.6 (81.5) | 0.8 (20.3) |
| Times a second that `core` gets a core | 158 (840) | 171 (776) | 196 (471) |
| Times a second that `udp-receive` gets a core | 148 (875) | 214 (977) | 356 (904) |
| Times a second that `udp-send` gets a core | 174 (1359) | 319 (1992) | 489 (1813) |
| Times a second that `lanes` gets a core | 37 (555) | 60 (613) | 81 (376) |
| Times a second that `api` gets a core | 178 (1112) | 238 (1381) | 264 (1509) |
| Syncing: store | 90 (772) | 72 (634) | 77 (616) |
| Syncing: vote | 64 (273) | 45 (151) | 38 (92) |
| Job: assemble | 78 (756) | 213 (785) | 248 (805) |
| Job: serve | 0.1 (7.0) | 0.9 (59.0) | 19 (81) |
| Job: execute | 0.1 (20.7) | 0.0 (35.5) | 2.3 (350.2) |
| Job: other | 0.1 (18.8) | 0.3 (352.5) | 0.8 (100.0) |
| Job: rebuild | 0.0 (1.3) | 0.0 (20.0) | 0.8 (91.5) |
| Step: Held | 36 (160) | 29 (156) | 27 (69) |
| Step: Certified | 30 (262) | 28 (231) | 29 (150) |
| Step: Proposal | 23 (220) | 23 (186) | 27 (108) |
| Step: written | 16 (112) | 11 (93) | 10 (51) |
| Step: tick | 0.7 (73.8) | 1.7 (184.5) | 15 (243) |
| Step: other | 2.6 (33.8) | 5.3 (103.6) | 14 (290) |
| Step: done | 5.3 (57.0) | 4.6 (39.7) | 6.3 (30.3) |
| Step: submit | 0.6 (28.4) | 1.8 (17.2) | 3.8 (57.8) |
| Step: Segment | 0.1 (23.7) | 0.4 (58.9) | 2.2 (63.4) |
| Step: Shard | 0.0 (0.0) | 0.8 (43.7) | 2.1 (20.9) |
| Step: Call | 1.3 (57.2) | 1.3 (168.0) | 0.8 (29.7) |
| Step: Ping | 0.3 (14.6) | 0.3 (26.6) | 0.6 (23.0) |
| Step: Pong | 0.0 (2.5) | 0.1 (17.7) | 0.5 (14.6) |
| Mbit/s sent | 10 (44) | 26 (55) | 33 (71) |
| Datagrams sent a second | 1301 (8965) | 2604 (8555) | 3992 (11308) |
| Mbit/s received | 10 (27) | 26 (37) | 30 (76) |
| Datagrams received a second | 1300 (8854) | 2578 (7678) | 3562 (11770) |
| Most memory, MB | 197 | 260 | 467 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | rising | 30,000 |
|---|---|---|---|
| 1 | Host 40 in Frankfurt: 37% of them, after 2259 ms, 64% stolen, 4% idle | Host 40 in Frankfurt: 34% of them, after 4803 ms, 59% stolen, 2% idle | Host 204 in Tokyo: 15% of them, after 12488 ms, 44% stolen, 2% idle |
| 2 | Host 142 in New York: 26% of them, after 1640 ms, 45% stolen, 4% idle | Host 142 in New York: 26% of them, after 2758 ms, 42% stolen, 4% idle | Host 164 in Los Angeles: 13% of them, after 9397 ms, 35% stolen, 3% idle |
| 3 | Host 233 in Sydney: 8% of them, after 1148 ms, 44% stolen, 4% idle | Host 233 in Sydney: 24% of them, after 9920 ms, 69% stolen, 1% idle | Host 22 in Frankfurt: 12% of them, after 27730 ms, 25% stolen, 3% idle |
| 4 | Host 22 in Frankfurt: 7% of them, after 1415 ms, 60% stolen, 4% idle | Host 13 in Frankfurt: 5% of them, after 5610 ms, 49% stolen, 4% idle | Host 179 in São Paulo: 10% of them, after 10716 ms, 31% stolen, 3% idle |
| 5 | Host 13 in Frankfurt: 5% of them, after 1175 ms, 58% stolen, 6% idle | Host 77 in London: 3% of them, after 4472 ms, 33% stolen, 5% idle | Host 87 in London: 7% of them, after 15208 ms, 29% stolen, 2% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | rising | 30,000 |
|---|---|---|---|
| 0 to 5% | 902 / 1212; 54.9%, 10% | 1918 / 8073; 52.2%, 60% | never / never; 29.0%, 36% |
| 5 to 15% | 916 / 1262; 13.6%, 10% | 1957 / 6594; 23.9%, 18% | 10163 / never; 41.1%, 33% |
| 15 to 30% | 902 / 1279; 14.1%, 11% | 2005 / 7376; 9.7%, 11% | 23715 / never; 19.8%, 20% |
| 30% or more | 963 / 1459; 17.4%, 67% | 2076 / 6631; 14.2%, 9% | 20355 / never; 10.1%, 10% |
