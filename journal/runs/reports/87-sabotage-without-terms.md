# Where the time went: sabotage, rules 9

Validators: 1200. Hosts: 240. Seed: 1003. Violations: 0.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | first | then |
|---|---|---|
| Offered a second | 10000 | 10000 |
| Paid a second | 4841 | 5272 |
| Without a receipt | 22491 | 255155 |
| **The wait** | **10948 / never** | **never / never** |
| Limit: three votes through a hub | 823 / 1037 | 823 / 1037 |
| Limit: any three votes | 564 / 684 | 564 / 684 |
| A paid transfer, until its block is cut | 7473 / 63247 | 9284 / 52926 |
| A paid transfer, until its node reports the block | 1693 / 3811 | 1771 / 3149 |
| A paid transfer, until the receipt is verified | 4 / 55 | 4 / 57 |
| The slowest 1%, until its block is cut | 67462 / 71899 | 57511 / 62176 |
| The slowest 1%, until its node reports the block | 3103 / 3155 | 3112 / 3174 |
| The slowest 1%, until the receipt is verified | 14 / 70 | 9 / 102 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | first | then |
|---|---|---|
| Coded | 38, 38, 38 (1) | 26, 26, 26 (1) |
| Proposed | 67, 67, 67 (1) | 37, 37, 37 (1) |
| ProposalSeen | 146, 210, 368 (801) | 145, 200, 501 (801) |
| Gathered |  | 956, 2830, 4530 (801) |
| Executing |  | 130, 184, 407 (800) |
| BlockValid | 187, 273, 568 (801) | 196, 264, 811 (801) |
| VotedToJustify | 461, 522, 647 (801) | 497, 562, 843 (801) |
| Justified | 776, 848, 1044 (801) | 927, 993, 1222 (801) |
| Kept | 785, 859, 1159 (801) | 935, 1005, 1282 (801) |
| VotedToFinalize | 1278, 1354, 1422 (801) | 1441, 1474, 1660 (801) |
| Final | 1552, 1616, 1727 (801) | 1779, 1841, 2013 (801) |
| Reported | 1559, 1623, 1887 (801) | 1789, 1857, 2122 (801) |
| Between cuts, p50 / p99 | 908 / 7843 | 1081 / 10337 |
| Transfers, p50 / p99 | 11079 / 27172 | 10401 / 25263 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | first | then |
|---|---|---|
| computing | 16, 20, 25 | 14, 18, 22 |
| kernel | 20, 23, 28 | 18, 21, 26 |
| disk | 0, 0, 1 | 0, 0, 0 |
| idle | 56, 66, 84 | 61, 69, 79 |
| stolen | 6, 26, 59 | 6, 20, 60 |
| The lab's clients, ms a second | 17 (282) | 21 (387) |
| They sent late, p50 / p99 ms | 0 / 6 | 0 / 9 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | first | then |
|---|---|---|
| **All threads run** | 178 (417) | 155 (325) |
| `udp-receive` runs | 36 (86) | 28 (74) |
| `core` runs | 33 (90) | 33 (68) |
| `udp-send` runs | 33 (118) | 26 (112) |
| `checker` runs | 24 (44) | 18 (32) |
| `api` runs | 15 (66) | 18 (95) |
| `worker` runs | 16 (34) | 15 (26) |
| `lanes` runs | 5.3 (25.9) | 4.5 (23.1) |
| `background` runs | 2.7 (16.5) | 2.6 (9.9) |
| `greeter` runs | 2.0 (5.0) | 2.0 (3.8) |
| `disk` runs | 1.6 (4.1) | 1.5 (3.0) |
| `resolver` runs | 0.9 (3.2) | 0.9 (2.5) |
| `index` runs | 0.8 (2.4) | 0.9 (2.1) |
| `lab-gauges` runs | 0.6 (3.2) | 0.6 (2.7) |
| Threads too brief to name run | 7 | 3 |
| `api` waits for a core | 92 (963) | 78 (1249) |
| `udp-receive` waits for a core | 72 (370) | 52 (332) |
| `udp-send` waits for a core | 56 (265) | 38 (290) |
| `core` waits for a core | 56 (269) | 42 (323) |
| `worker` waits for a core | 40 (354) | 39 (183) |
| `checker` waits for a core | 33 (404) | 31 (392) |
| `lanes` waits for a core | 13 (143) | 9.4 (130.9) |
| `background` waits for a core | 13 (174) | 8.5 (152.6) |
| `disk` waits for a core | 4.9 (65.7) | 4.1 (28.6) |
| `greeter` waits for a core | 4.6 (117.5) | 3.9 (87.0) |
| `resolver` waits for a core | 2.7 (50.0) | 2.3 (46.3) |
| `confirming` waits for a core | 2.0 (22.3) | 2.0 (18.0) |
| `lab-gauges` waits for a core | 1.9 (44.2) | 1.6 (40.6) |
| `index` waits for a core | 1.7 (12.0) | 1.8 (22.0) |
| `lab-copier` waits for a core | 0.9 (6.6) | 1.0 (5.8) |
| `freeing` waits for a core | 0.5 (6.6) | 0.3 (6.5) |
| Times a second that `core` gets a core | 327 (684) | 298 (602) |
| Times a second that `udp-receive` gets a core | 389 (925) | 328 (890) |
| Times a second that `udp-send` gets a core | 407 (1584) | 316 (1555) |
| Times a second that `lanes` gets a core | 60 (481) | 44 (365) |
| Times a second that `api` gets a core | 241 (832) | 271 (1083) |
| Syncing: store | 15 (146) | 14 (106) |
| Syncing: vote | 8.3 (93.7) | 8.3 (69.3) |
| Job: assemble | 36 (186) | 23 (92) |
| Job: execute | 5.5 (41.7) | 5.0 (36.8) |
| Job: serve | 2.4 (19.0) | 2.2 (46.2) |
| Job: rebuild | 2.1 (28.3) | 1.5 (25.9) |
| Step: Held | 3.9 (35.9) | 4.4 (36.8) |
| Step: Certified | 3.9 (27.2) | 3.5 (24.4) |
| Step: Proposal | 3.8 (20.9) | 3.1 (26.0) |
| Step: written | 3.8 (51.7) | 3.3 (25.0) |
| Step: tick | 2.7 (17.9) | 3.6 (33.2) |
| Step: Segment | 1.8 (16.5) | 2.1 (14.4) |
| Step: Skip | 1.8 (8.7) | 1.4 (12.1) |
| Step: submit | 1.5 (10.5) | 1.8 (12.4) |
| Step: other | 1.7 (22.3) | 1.1 (8.2) |
| Step: done | 1.5 (29.2) | 1.4 (17.9) |
| Step: Admitted | 1.3 (10.1) | 0.7 (5.9) |
| Step: Shard | 1.2 (6.6) | 1.1 (12.8) |
| Step: AskChain | 0.7 (3.5) | 0.6 (11.2) |
| Step: AskBodies | 0.6 (7.5) | 0.5 (4.9) |
| Step: Pong | 0.5 (4.0) | 0.4 (3.4) |
| Mbit/s sent | 17 (45) | 13 (34) |
| Datagrams sent a second | 2278 (7001) | 1782 (5818) |
| Mbit/s received | 12 (26) | 9.7 (17.0) |
| Datagrams received a second | 1971 (4516) | 1474 (3524) |
| Most memory, MB | 247 | 342 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | first | then |
|---|---|---|
| 1 | Host 196 in Singapore: 20% of them, after 1714 ms, 59% stolen, 11% idle | Host 50 in Frankfurt: 16% of them, after 1996 ms, 60% stolen, 12% idle |
| 2 | Host 216 in Tokyo: 20% of them, after 1681 ms, 56% stolen, 14% idle | Host 22 in Frankfurt: 13% of them, after 1970 ms, 54% stolen, 14% idle |
| 3 | Host 183 in Singapore: 7% of them, after 1819 ms, 42% stolen, 23% idle | Host 176 in São Paulo: 11% of them, after 2038 ms, 40% stolen, 27% idle |
| 4 | Host 186 in Singapore: 5% of them, after 1655 ms, 11% stolen, 49% idle | Host 196 in Singapore: 10% of them, after 1734 ms, 47% stolen, 24% idle |
| 5 | Host 198 in Singapore: 5% of them, after 1787 ms, 23% stolen, 47% idle | Host 229 in Sydney: 7% of them, after 2036 ms, 10% stolen, 51% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | first | then |
|---|---|---|
| 0 to 5% | 11418 / never; 49.1%, 55% | never / never; 40.8%, 39% |
| 5 to 15% | 10084 / never; 31.5%, 25% | never / never; 47.1%, 49% |
| 15 to 30% | 13062 / never; 14.2%, 16% | never / never; 9.3%, 8% |
| 30% or more | 9605 / never; 5.2%, 3% | 25401 / never; 2.8%, 2% |
