# Where the time went: sabotage, rules 10

Validators: 1200. Hosts: 240. Seed: 1003. Violations: 23.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | first | then |
|---|---|---|
| Offered a second | 10000 | 10000 |
| Paid a second | 3296 | 2465 |
| Without a receipt | 66118 | 425346 |
| **The wait** | **13872 / never** | **never / never** |
| Limit: three votes through a hub | 823 / 1037 | 823 / 1037 |
| Limit: any three votes | 564 / 684 | 564 / 684 |
| A paid transfer, until its block is cut | 6041 / 57493 | 14629 / 54275 |
| A paid transfer, until its node reports the block | 2731 / 7015 | 2923 / 22704 |
| A paid transfer, until the receipt is verified | 17 / 182 | 15 / 111 |
| The slowest 1%, until its block is cut | 58509 / 83948 | 45376 / 67677 |
| The slowest 1%, until its node reports the block | 3342 / 22700 | 22649 / 22710 |
| The slowest 1%, until the receipt is verified | 15 / 183 | 15 / 93 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | first | then |
|---|---|---|
| Coded | 19, 19, 19 (1) | 42, 42, 42 (1) |
| Proposed | 92, 92, 92 (1) | 69, 69, 69 (1) |
| ProposalSeen | 154, 223, 558 (801) | 198, 248, 774 (801) |
| Gathered | 4483, 4483, 4483 (1) | 2971, 8728, 12527 (801) |
| Executing | 4507, 4507, 4507 (1) | 2985, 8761, 12538 (801) |
| BlockValid | 188, 357, 1168 (801) | 229, 368, 1199 (801) |
| VotedToJustify | 600, 669, 1168 (801) | 682, 752, 1106 (801) |
| Justified | 1204, 1245, 2212 (801) | 1203, 1234, 1815 (801) |
| Kept | 1213, 1266, 2312 (801) | 1215, 1274, 2221 (801) |
| VotedToFinalize | 2425, 2494, 2878 (801) | 2239, 2306, 2707 (801) |
| Final | 2781, 2855, 3563 (801) | 2842, 2869, 3051 (801) |
| Reported | 2796, 2872, 3967 (801) | 2868, 2948, 4361 (801) |
| Between cuts, p50 / p99 | 2742 / 4306 | 1774 / 12067 |
| Transfers, p50 / p99 | 9397 / 20491 | 10468 / 14870 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | first | then |
|---|---|---|
| computing | 16, 20, 26 | 14, 18, 25 |
| kernel | 18, 21, 26 | 16, 20, 25 |
| disk | 0, 0, 1 | 0, 0, 1 |
| idle | 60, 71, 86 | 65, 73, 84 |
| stolen | 4, 36, 65 | 4, 38, 66 |
| The lab's clients, ms a second | 20 (497) | 26 (708) |
| They sent late, p50 / p99 ms | 0 / 11 | 0 / 15 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | first | then |
|---|---|---|
| **All threads run** | 184 (369) | 152 (318) |
| `checker` runs | 37 (83) | 18 (42) |
| `udp-receive` runs | 35 (93) | 25 (72) |
| `core` runs | 27 (67) | 32 (62) |
| `udp-send` runs | 30 (102) | 20 (84) |
| `api` runs | 17 (68) | 21 (95) |
| `worker` runs | 15 (39) | 19 (46) |
| `lanes` runs | 6.5 (30.0) | 4.8 (32.1) |
| `greeter` runs | 2.6 (7.6) | 2.6 (8.2) |
| `background` runs | 2.1 (6.0) | 2.2 (8.6) |
| `disk` runs | 1.2 (4.4) | 1.2 (3.7) |
| `resolver` runs | 1.0 (4.1) | 1.1 (3.5) |
| `lab-gauges` runs | 0.7 (3.5) | 0.7 (3.4) |
| `index` runs | 0.7 (6.2) | 0.6 (2.6) |
| Threads too brief to name run | 8 | 4 |
| `api` waits for a core | 123 (1586) | 111 (1386) |
| `checker` waits for a core | 86 (1021) | 49 (460) |
| `udp-receive` waits for a core | 84 (586) | 63 (441) |
| `udp-send` waits for a core | 66 (538) | 41 (398) |
| `core` waits for a core | 51 (387) | 49 (378) |
| `worker` waits for a core | 28 (458) | 40 (228) |
| `lanes` waits for a core | 22 (344) | 13 (259) |
| `background` waits for a core | 12 (215) | 11 (149) |
| `greeter` waits for a core | 7.8 (123.7) | 6.9 (118.9) |
| `resolver` waits for a core | 4.8 (86.2) | 4.3 (74.9) |
| `disk` waits for a core | 3.8 (59.4) | 4.5 (36.3) |
| `lab-gauges` waits for a core | 3.3 (94.0) | 3.2 (56.6) |
| `index` waits for a core | 2.6 (62.1) | 1.8 (21.8) |
| `confirming` waits for a core | 1.8 (37.3) | 2.0 (19.1) |
| `lab-copier` waits for a core | 1.3 (51.7) | 1.0 (13.6) |
| `freeing` waits for a core | 0.5 (15.6) | 0.8 (33.3) |
| Times a second that `core` gets a core | 221 (495) | 247 (505) |
| Times a second that `udp-receive` gets a core | 355 (980) | 285 (910) |
| Times a second that `udp-send` gets a core | 387 (1650) | 237 (1460) |
| Times a second that `lanes` gets a core | 67 (417) | 38 (261) |
| Times a second that `api` gets a core | 231 (951) | 272 (1212) |
| Syncing: store | 15 (149) | 16 (148) |
| Syncing: vote | 8.1 (70.1) | 7.5 (53.0) |
| Job: assemble | 32 (199) | 37 (204) |
| Job: serve | 3.2 (150.9) | 1.8 (34.0) |
| Job: execute | 2.9 (56.3) | 1.7 (13.7) |
| Job: rebuild | 1.3 (45.5) | 0.7 (16.5) |
| Step: tick | 6.9 (71.8) | 5.4 (65.0) |
| Step: Certified | 4.0 (68.9) | 4.6 (50.7) |
| Step: written | 3.4 (61.9) | 4.1 (29.2) |
| Step: Held | 3.7 (34.8) | 3.4 (25.3) |
| Step: Proposal | 2.6 (27.4) | 3.5 (28.8) |
| Step: Skip | 2.6 (38.2) | 2.5 (23.8) |
| Step: other | 2.3 (21.9) | 1.2 (17.9) |
| Step: submit | 1.7 (37.9) | 2.0 (25.9) |
| Step: Admitted | 1.4 (18.8) | 1.7 (25.4) |
| Step: AskChain | 1.2 (22.1) | 1.2 (11.3) |
| Step: done | 1.0 (20.6) | 1.2 (14.4) |
| Step: Shard | 0.6 (17.1) | 1.0 (13.5) |
| Step: Segment | 0.4 (13.6) | 0.8 (8.6) |
| Step: Call | 0.8 (17.2) | 0.6 (8.5) |
| Step: Pong | 0.4 (27.7) | 0.5 (11.4) |
| Mbit/s sent | 12 (25) | 6.6 (28.0) |
| Datagrams sent a second | 1566 (4359) | 913 (4506) |
| Mbit/s received | 8.3 (23.4) | 5.4 (14.5) |
| Datagrams received a second | 1354 (3885) | 955 (2598) |
| Most memory, MB | 226 | 307 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | first | then |
|---|---|---|
| 1 | Host 233 in Sydney: 31% of them, after 3766 ms, 61% stolen, 7% idle | Host 87 in London: 14% of them, after 2844 ms, 49% stolen, 22% idle |
| 2 | Host 87 in London: 14% of them, after 3548 ms, 59% stolen, 9% idle | Host 40 in Frankfurt: 13% of them, after 3546 ms, 66% stolen, 11% idle |
| 3 | Host 40 in Frankfurt: 11% of them, after 3290 ms, 65% stolen, 8% idle | Host 22 in Frankfurt: 11% of them, after 4762 ms, 56% stolen, 15% idle |
| 4 | Host 22 in Frankfurt: 9% of them, after 3738 ms, 56% stolen, 6% idle | Host 233 in Sydney: 11% of them, after 4182 ms, 56% stolen, 10% idle |
| 5 | Host 225 in Tokyo: 5% of them, after 3393 ms, 60% stolen, 13% idle | Host 13 in Frankfurt: 8% of them, after 2523 ms, 62% stolen, 12% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | first | then |
|---|---|---|
| 0 to 5% | 11711 / never; 48.2%, 40% | never / never; 45.9%, 44% |
| 5 to 15% | 20040 / never; 25.5%, 28% | never / never; 29.9%, 31% |
| 15 to 30% | 78540 / never; 15.8%, 23% | never / never; 7.9%, 7% |
| 30% or more | 11003 / never; 10.5%, 7% | never / never; 16.3%, 17% |
