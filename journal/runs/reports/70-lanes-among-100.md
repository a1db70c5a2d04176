# Where the time went: small

Validators: 100. Hosts: 20. Seed: 1. Violations: 0.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | warming | 20,000 | 30,000 |
|---|---|---|---|
| Offered a second | 3000 | 20000 | 30000 |
| Paid a second | 2467 | 18948 | 24657 |
| Without a receipt | 0 | 0 | 0 |
| **The wait** | **795 / 1235** | **943 / 2301** | **1374 / 5038** |
| Limit: three votes through a hub | 415 / 623 | 415 / 623 | 415 / 623 |
| Limit: any three votes | 286 / 385 | 286 / 385 | 286 / 385 |
| A paid transfer, until its block is cut | 257 / 565 | 299 / 1076 | 513 / 4001 |
| A paid transfer, until its node reports the block | 531 / 806 | 623 / 1311 | 772 / 1979 |
| A paid transfer, until the receipt is verified | 3 / 34 | 12 / 127 | 25 / 222 |
| The slowest 1%, until its block is cut | 521 / 727 | 1061 / 1203 | 4286 / 4664 |
| The slowest 1%, until its node reports the block | 769 / 866 | 1290 / 1341 | 841 / 4353 |
| The slowest 1%, until the receipt is verified | 6 / 89 | 58 / 195 | 67 / 317 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | warming | 20,000 | 30,000 |
|---|---|---|---|
| Coded | 4, 4, 4 (1) | 12, 12, 12 (1) | 22, 22, 22 (1) |
| Proposed | 12, 12, 12 (1) | 48, 48, 48 (1) | 87, 87, 87 (1) |
| ProposalSeen | 110, 146, 194 (100) | 125, 171, 249 (100) | 185, 241, 310 (100) |
| Gathered |  |  | 1921, 2461, 2461 (4) |
| Executing | 92, 154, 194 (99) | 0, 0, 0 (99) | 2309, 3147, 3147 (4) |
| BlockValid | 117, 159, 240 (100) | 138, 206, 834 (100) | 212, 398, 1541 (100) |
| VotedToJustify | 143, 184, 239 (100) | 174, 239, 299 (96) | 223, 286, 408 (88) |
| Justified | 256, 303, 330 (100) | 310, 370, 443 (100) | 388, 447, 528 (100) |
| Kept | 262, 313, 342 (100) | 322, 381, 905 (100) | 402, 478, 1589 (100) |
| VotedToFinalize | 402, 443, 473 (100) | 461, 525, 598 (98) | 555, 632, 700 (94) |
| Final | 518, 561, 583 (100) | 592, 661, 709 (100) | 703, 778, 833 (100) |
| Reported | 524, 564, 600 (100) | 601, 671, 911 (100) | 712, 784, 1589 (100) |
| Between cuts, p50 / p99 | 276 / 636 | 322 / 1043 | 445 / 2693 |
| Transfers, p50 / p99 | 838 / 1415 | 6431 / 21310 | 13421 / 27230 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | warming | 20,000 | 30,000 |
|---|---|---|---|
| computing | 16, 21, 21 | 36, 40, 45 | 43, 47, 52 |
| kernel | 17, 20, 24 | 24, 28, 30 | 28, 33, 36 |
| disk | 1, 2, 2 | 1, 1, 1 | 0, 0, 0 |
| idle | 60, 71, 74 | 35, 42, 57 | 24, 39, 44 |
| stolen | 4, 32, 46 | 3, 5, 26 | 2, 7, 28 |
| The lab's clients, ms a second | 49 (72) | 105 (132) | 111 (141) |
| They sent late, p50 / p99 ms | 1 / 7 | 1 / 22 | 1 / 22 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | warming | 20,000 | 30,000 |
|---|---|---|---|
| **All threads run** | 216 (373) | 384 (475) | 446 (537) |
| `checker` runs | 22 (55) | 69 (117) | 98 (149) |
| `worker` runs | 27 (50) | 67 (102) | 85 (138) |
| `udp-receive` runs | 50 (74) | 61 (81) | 65 (85) |
| `core` runs | 50 (85) | 57 (73) | 52 (68) |
| `api` runs | 23 (84) | 52 (99) | 53 (92) |
| `lab-delay` runs | 19 (47) | 33 (53) | 38 (66) |
| `udp-send` runs | 7.6 (14.7) | 15 (21) | 17 (27) |
| `lanes` runs | 5.4 (23.8) | 11 (28) | 12 (26) |
| `index` runs | 0.7 (1.1) | 3.0 (5.2) | 8.4 (12.3) |
| `disk` runs | 4.2 (9.3) | 6.8 (11.6) | 7.7 (12.6) |
| `lab-gauges` runs | 2.3 (5.2) | 2.2 (3.3) | 2.4 (3.5) |
| `freeing` runs | 0.9 (2.0) | 2.0 (3.6) | 1.6 (2.5) |
| `background` runs | 0.0 (0.0) | 0.2 (3.6) | 1.9 (5.9) |
| `greeter` runs | 1.7 (3.7) | 1.3 (1.9) | 1.3 (2.1) |
| `confirming` runs | 0.8 (2.6) | 0.7 (1.4) | 0.5 (0.9) |
| Threads too brief to name run | 0 | 2 | 2 |
| `api` waits for a core | 132 (992) | 495 (1950) | 787 (2088) |
| `checker` waits for a core | 29 (548) | 177 (1718) | 396 (2319) |
| `worker` waits for a core | 31 (148) | 129 (640) | 338 (1828) |
| `udp-receive` waits for a core | 84 (463) | 143 (583) | 202 (592) |
| `core` waits for a core | 66 (426) | 124 (529) | 163 (536) |
| `lab-delay` waits for a core | 36 (377) | 71 (248) | 106 (322) |
| `udp-send` waits for a core | 19 (134) | 44 (136) | 67 (172) |
| `lanes` waits for a core | 19 (212) | 39 (153) | 51 (179) |
| `disk` waits for a core | 14 (66) | 21 (90) | 27 (113) |
| `index` waits for a core | 1.7 (8.7) | 8.3 (35.0) | 23 (95) |
| `greeter` waits for a core | 6.4 (47.9) | 8.1 (45.1) | 12 (53) |
| `confirming` waits for a core | 6.9 (52.8) | 6.7 (22.6) | 4.8 (13.4) |
| `lab-gauges` waits for a core | 2.1 (26.4) | 3.7 (23.9) | 5.3 (22.8) |
| `freeing` waits for a core | 1.3 (7.6) | 4.5 (27.0) | 3.6 (13.8) |
| `background` waits for a core | 0.0 (0.0) | 0.7 (5.0) | 4.2 (21.7) |
| `log` waits for a core | 1.3 (11.8) | 1.5 (6.0) | 1.3 (6.4) |
| Syncing: store | 70 (330) | 66 (281) | 64 (217) |
| Syncing: vote | 53 (220) | 40 (78) | 26 (40) |
| Job: assemble | 55 (169) | 189 (658) | 277 (749) |
| Job: execute | 0.1 (5.1) | 0.0 (0.0) | 5.3 (153.4) |
| Job: serve |  | 0.1 (0.8) | 3.7 (17.5) |
| Job: rebuild |  |  | 2.4 (99.9) |
| Job: build | 0.6 (35.1) | 1.1 (18.7) | 1.5 (18.0) |
| Job: spread | 0.1 (4.6) | 0.9 (49.3) | 1.0 (18.9) |
| Job: other |  | 0.3 (7.1) | 0.5 (8.6) |
| Step: Held | 26 (113) | 22 (72) | 16 (42) |
| Step: Proposal | 22 (126) | 19 (74) | 17 (59) |
| Step: Certified | 18 (94) | 21 (97) | 17 (65) |
| Step: tick | 1.4 (15.2) | 9.0 (42.9) | 16 (58) |
| Step: submit | 2.8 (30.6) | 9.5 (20.2) | 13 (26) |
| Step: written | 12 (56) | 11 (40) | 8.1 (25.7) |
| Step: done | 5.5 (59.3) | 4.0 (14.9) | 3.7 (11.3) |
| Step: other | 1.9 (12.9) | 3.9 (32.6) | 5.3 (31.7) |
| Step: Shard | 1.1 (15.6) | 1.0 (3.7) | 0.9 (9.6) |
| Step: KeepVote | 1.0 (63.8) | 0.6 (13.1) | 0.5 (18.4) |
| Step: Call | 0.3 (4.0) | 0.9 (25.6) | 0.7 (7.7) |
| Step: Ping | 0.3 (1.6) | 0.3 (2.2) | 0.5 (2.8) |
| The lab, on the core thread: copy_block | 2.2 (11.4) | 13 (46) | 24 (68) |
| Mbit/s sent | 4.0 (8.9) | 19 (43) | 28 (60) |
| Datagrams sent a second | 844 (1828) | 2385 (5642) | 3224 (7242) |
| Mbit/s received | 4.0 (6.2) | 19 (20) | 28 (33) |
| Datagrams received a second | 840 (1772) | 2385 (4327) | 3224 (4762) |
| Most memory, MB | 141 | 200 | 312 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | warming | 20,000 | 30,000 |
|---|---|---|---|
| 1 | Host 2 in Frankfurt: 42% of them, after 620 ms, 46% stolen, 9% idle | Host 2 in Frankfurt: 81% of them, after 1012 ms, 26% stolen, 5% idle | Host 2 in Frankfurt: 100% of them, after 1589 ms, 16% stolen, 3% idle |
| 2 | Host 16 in Singapore: 21% of them, after 572 ms, 1% stolen, 74% idle | Host 16 in Singapore: 6% of them, after 715 ms, 2% stolen, 51% idle |  |
| 3 | Host 15 in Singapore: 14% of them, after 589 ms, 17% stolen, 49% idle | Host 19 in Sydney: 4% of them, after 698 ms, 4% stolen, 42% idle |  |
| 4 | Host 8 in New York: 14% of them, after 576 ms, 45% stolen, 20% idle | Host 8 in New York: 4% of them, after 722 ms, 22% stolen, 24% idle |  |
| 5 | Host 6 in London: 7% of them, after 569 ms, 24% stolen, 39% idle | Host 15 in Singapore: 2% of them, after 619 ms, 3% stolen, 34% idle |  |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | warming | 20,000 | 30,000 |
|---|---|---|---|
| 0 to 5% | 788 / 1210; 57.5%, 31% | 937 / 2303; 88.9%, 89% | 1327 / 5053; 83.2%, 86% |
| 5 to 15% | 783 / 1216; 19.7%, 13% | 906 / 2265; 3.2%, 2% | 1336 / 3972; 8.8%, 0% |
| 15 to 30% | 823 / 1225; 11.3%, 8% | 1075 / 2295; 7.9%, 7% | 2001 / 5215; 8.0%, 13% |
| 30% or more | 815 / 1411; 11.5%, 46% |  |  |
