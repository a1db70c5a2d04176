# Where the time went: sabotage

Validators: 1200. Hosts: 240. Seed: 1003. Violations: 0.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | The load |
|---|---|
| Offered a second | 10000 |
| Paid a second | 3157 |
| Without a receipt | 451871 |
| **The wait** | **never / never** |
| Limit: three votes through a hub | 823 / 1037 |
| Limit: any three votes | 564 / 684 |
| A paid transfer, until its block is cut | 16936 / 56977 |
| A paid transfer, until its node reports the block | 1694 / 6660 |
| A paid transfer, until the receipt is verified | 14 / 83 |
| The slowest 1%, until its block is cut | 58813 / 69508 |
| The slowest 1%, until its node reports the block | 1449 / 6700 |
| The slowest 1%, until the receipt is verified | 16 / 52 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | The load |
|---|---|
| Coded | 62, 62, 62 (1) |
| Proposed | 88, 88, 88 (1) |
| ProposalSeen | 204, 255, 346 (801) |
| Gathered | 1327, 5539, 6796 (801) |
| Executing | 1064, 1850, 1850 (800) |
| BlockValid | 261, 354, 962 (801) |
| VotedToJustify | 400, 471, 744 (801) |
| Justified | 911, 987, 1183 (801) |
| Kept | 924, 1007, 1352 (801) |
| VotedToFinalize | 1409, 1472, 1882 (801) |
| Final | 1860, 1904, 2193 (801) |
| Reported | 1869, 1913, 2236 (801) |
| Between cuts, p50 / p99 | 1514 / 12458 |
| Transfers, p50 / p99 | 13513 / 27205 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | The load |
|---|---|
| computing | 17, 22, 28 |
| kernel | 21, 24, 30 |
| disk | 0, 0, 0 |
| idle | 57, 65, 71 |
| stolen | 4, 19, 59 |
| The lab's clients, ms a second | 57 (192) |
| They sent late, p50 / p99 ms | 1 / 11 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | The load |
|---|---|
| **All threads run** | 175 (350) |
| `core` runs | 36 (59) |
| `udp-receive` runs | 34 (82) |
| `udp-send` runs | 28 (101) |
| `api` runs | 22 (54) |
| `checker` runs | 18 (37) |
| `worker` runs | 17 (34) |
| `lanes` runs | 5.2 (26.4) |
| `background` runs | 2.9 (8.7) |
| `greeter` runs | 2.2 (4.0) |
| `resolver` runs | 1.0 (2.5) |
| `disk` runs | 0.9 (2.7) |
| `lab-gauges` runs | 0.6 (1.3) |
| `index` runs | 0.6 (1.7) |
| Threads too brief to name run | 5 |
| `api` waits for a core | 131 (974) |
| `udp-receive` waits for a core | 76 (397) |
| `checker` waits for a core | 58 (455) |
| `udp-send` waits for a core | 56 (254) |
| `core` waits for a core | 55 (323) |
| `worker` waits for a core | 37 (230) |
| `lanes` waits for a core | 17 (133) |
| `background` waits for a core | 12 (106) |
| `greeter` waits for a core | 4.4 (49.0) |
| `disk` waits for a core | 2.8 (28.2) |
| `resolver` waits for a core | 2.6 (36.0) |
| `index` waits for a core | 2.0 (72.8) |
| `lab-gauges` waits for a core | 1.8 (25.7) |
| `confirming` waits for a core | 1.3 (12.2) |
| `lab-copier` waits for a core | 1.0 (19.9) |
| Times a second that `core` gets a core | 327 (557) |
| Times a second that `udp-receive` gets a core | 394 (935) |
| Times a second that `udp-send` gets a core | 358 (1626) |
| Times a second that `lanes` gets a core | 63 (308) |
| Times a second that `api` gets a core | 343 (638) |
| Syncing: store | 10 (104) |
| Syncing: vote | 5.0 (24.0) |
| Job: assemble | 25 (105) |
| Job: execute | 5.8 (41.7) |
| Job: rebuild | 2.9 (25.4) |
| Job: serve | 2.8 (25.0) |
| Step: tick | 4.9 (25.1) |
| Step: Certified | 3.3 (29.6) |
| Step: Proposal | 3.0 (18.8) |
| Step: written | 3.0 (24.3) |
| Step: Held | 2.8 (17.1) |
| Step: submit | 2.6 (10.1) |
| Step: Segment | 2.4 (14.1) |
| Step: Shard | 1.7 (12.3) |
| Step: done | 1.6 (16.3) |
| Step: other | 1.5 (10.5) |
| Step: Admitted | 1.3 (11.2) |
| Step: Skip | 1.2 (9.9) |
| Step: AskChain | 0.9 (5.1) |
| Step: AskBodies | 0.6 (3.6) |
| Step: Pong | 0.6 (2.8) |
| Mbit/s sent | 12 (26) |
| Datagrams sent a second | 1641 (4172) |
| Mbit/s received | 8.8 (13.7) |
| Datagrams received a second | 1538 (3644) |
| Most memory, MB | 341 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | The load |
|---|---|
| 1 | Host 218 in Tokyo: 22% of them, after 2123 ms, 59% stolen, 9% idle |
| 2 | Host 22 in Frankfurt: 16% of them, after 2449 ms, 51% stolen, 15% idle |
| 3 | Host 129 in New York: 9% of them, after 1877 ms, 42% stolen, 17% idle |
| 4 | Host 169 in São Paulo: 9% of them, after 1582 ms, 34% stolen, 29% idle |
| 5 | Host 55 in Frankfurt: 5% of them, after 2326 ms, 31% stolen, 23% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | The load |
|---|---|
| 0 to 5% | never / never; 54.1%, 52% |
| 5 to 15% | never / never; 26.5%, 25% |
| 15 to 30% | never / never; 16.4%, 20% |
| 30% or more | never / never; 3.0%, 2% |
