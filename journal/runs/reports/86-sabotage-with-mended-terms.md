# Where the time went: sabotage, rules 10

Validators: 1200. Hosts: 240. Seed: 1003. Violations: 0.

## The wait

Pairs are p50 / p99 in ms, of the transfers that were due in the phase. The limits count only the distances between the honest validators that were up in the middle of it.

|  | first | then |
|---|---|---|
| Offered a second | 10000 | 10000 |
| Paid a second | 7502 | 8888 |
| Without a receipt | 0 | 561 |
| **The wait** | **4281 / 25243** | **5189 / 25245** |
| Limit: three votes through a hub | 823 / 1037 | 823 / 1037 |
| Limit: any three votes | 564 / 684 | 564 / 684 |
| A paid transfer, until its block is cut | 2464 / 23365 | 3543 / 23621 |
| A paid transfer, until its node reports the block | 1544 / 2379 | 1444 / 1903 |
| A paid transfer, until the receipt is verified | 3 / 57 | 3 / 84 |
| The slowest 1%, until its block is cut | 24822 / 42192 | 25042 / 39185 |
| The slowest 1%, until its node reports the block | 1269 / 1884 | 1364 / 1867 |
| The slowest 1%, until the receipt is verified | 3 / 25 | 2 / 39 |

## A block's stages

These are ms from the cut until half, 90% and the last of the honest validators that reached a stage had done so, in the median block. How many they were is in brackets.

|  | first | then |
|---|---|---|
| Coded | 20, 20, 20 (1) | 25, 25, 25 (1) |
| Proposed | 45, 45, 45 (1) | 39, 39, 39 (1) |
| ProposalSeen | 205, 230, 468 (801) | 181, 215, 390 (801) |
| BlockValid | 226, 291, 749 (801) | 217, 265, 561 (801) |
| VotedToJustify | 465, 511, 768 (801) | 393, 445, 648 (801) |
| Justified | 836, 891, 999 (801) | 772, 816, 971 (801) |
| Kept | 843, 915, 1131 (801) | 783, 831, 1144 (801) |
| VotedToFinalize | 1260, 1291, 1502 (801) | 1231, 1279, 1355 (801) |
| Final | 1640, 1662, 1759 (801) | 1485, 1522, 1693 (801) |
| Reported | 1648, 1672, 1927 (801) | 1491, 1529, 1790 (801) |
| Between cuts, p50 / p99 | 921 / 2127 | 755 / 1352 |
| Transfers, p50 / p99 | 7680 / 13859 | 6401 / 16413 |

## What the hosts did

These are percentages of all of a host's cores, for the median host, the 90th percentile and the highest. `disk` is idle with a read or write under way, and `stolen` is taken by other tenants.

|  | first | then |
|---|---|---|
| computing | 18, 21, 27 | 20, 23, 28 |
| kernel | 20, 23, 31 | 19, 22, 28 |
| disk | 0, 0, 1 | 0, 1, 1 |
| idle | 57, 66, 87 | 56, 64, 85 |
| stolen | 4, 25, 56 | 4, 16, 55 |
| The lab's clients, ms a second | 17 (267) | 18 (346) |
| They sent late, p50 / p99 ms | 0 / 6 | 0 / 15 |

## What a validator did

Each is the mean of the honest validators, with the highest in brackets. Times are ms a second, summed over the threads of one name. Threads named `lab-` are the drill's own.

|  | first | then |
|---|---|---|
| **All threads run** | 192 (429) | 199 (392) |
| `core` runs | 36 (91) | 42 (89) |
| `udp-receive` runs | 37 (111) | 35 (92) |
| `checker` runs | 32 (68) | 34 (59) |
| `udp-send` runs | 31 (111) | 28 (106) |
| `worker` runs | 21 (44) | 23 (44) |
| `api` runs | 14 (61) | 15 (70) |
| `lanes` runs | 6.6 (30.5) | 8.0 (33.3) |
| `disk` runs | 1.8 (5.4) | 2.1 (4.2) |
| `index` runs | 1.2 (4.8) | 2.1 (3.8) |
| `greeter` runs | 2.0 (4.0) | 1.9 (3.5) |
| `resolver` runs | 0.9 (3.6) | 0.9 (2.6) |
| `background` runs | 0.9 (1.7) | 0.6 (2.1) |
| `lab-copier` runs | 0.6 (2.2) | 0.6 (1.9) |
| `freeing` runs | 0.3 (1.7) | 0.6 (1.4) |
| `lab-gauges` runs | 0.6 (2.7) | 0.6 (1.7) |
| Threads too brief to name run | 4 | 3 |
| `api` waits for a core | 90 (1056) | 104 (870) |
| `udp-receive` waits for a core | 69 (412) | 78 (429) |
| `checker` waits for a core | 41 (534) | 65 (731) |
| `core` waits for a core | 54 (348) | 63 (382) |
| `udp-send` waits for a core | 45 (274) | 45 (238) |
| `worker` waits for a core | 29 (147) | 37 (153) |
| `lanes` waits for a core | 16 (177) | 15 (133) |
| `disk` waits for a core | 6.3 (69.2) | 7.2 (53.1) |
| `greeter` waits for a core | 4.9 (78.8) | 4.8 (53.4) |
| `background` waits for a core | 3.6 (34.7) | 1.7 (38.8) |
| `confirming` waits for a core | 3.0 (33.8) | 3.5 (28.2) |
| `index` waits for a core | 2.6 (46.7) | 3.3 (26.4) |
| `resolver` waits for a core | 2.9 (53.2) | 2.9 (40.4) |
| `lab-gauges` waits for a core | 2.0 (53.8) | 2.0 (28.9) |
| `lab-copier` waits for a core | 1.8 (20.2) | 1.7 (24.9) |
| `log` waits for a core | 0.8 (9.6) | 0.8 (7.6) |
| `freeing` waits for a core | 0.4 (12.4) | 0.7 (9.8) |
| Times a second that `core` gets a core | 269 (795) | 293 (812) |
| Times a second that `udp-receive` gets a core | 344 (964) | 338 (944) |
| Times a second that `udp-send` gets a core | 334 (1647) | 290 (1727) |
| Times a second that `lanes` gets a core | 61 (583) | 58 (532) |
| Times a second that `api` gets a core | 239 (895) | 253 (871) |
| Syncing: store | 22 (203) | 25 (215) |
| Syncing: vote | 18 (114) | 18 (93) |
| Job: assemble | 50 (202) | 58 (209) |
| Job: serve | 0.8 (9.3) | 0.6 (17.2) |
| Step: tick | 8.7 (65.5) | 13 (54) |
| Step: Held | 9.0 (74.2) | 9.2 (55.1) |
| Step: Proposal | 5.2 (38.8) | 7.6 (37.0) |
| Step: Certified | 5.9 (41.5) | 6.4 (51.8) |
| Step: written | 4.9 (36.0) | 5.3 (40.4) |
| Step: Skip | 3.9 (16.7) | 5.2 (17.7) |
| Step: other | 3.0 (33.9) | 2.8 (16.9) |
| Step: submit | 1.5 (11.0) | 1.7 (10.2) |
| Step: Shard | 0.8 (5.5) | 0.9 (4.8) |
| Step: Call | 0.7 (7.5) | 0.8 (6.5) |
| Step: done | 0.7 (31.0) | 0.6 (14.8) |
| Step: AskChain | 0.5 (8.0) | 0.3 (4.4) |
| Mbit/s sent | 20 (76) | 21 (79) |
| Datagrams sent a second | 2433 (13124) | 2417 (12754) |
| Mbit/s received | 14 (73) | 15 (66) |
| Datagrams received a second | 2109 (12674) | 2167 (12397) |
| Most memory, MB | 248 | 294 |

## Who was last

These had the most places among the last 1% of the validators to report a block.

|  | first | then |
|---|---|---|
| 1 | Host 121 in New York: 16% of them, after 2320 ms, 56% stolen, 11% idle | Host 121 in New York: 18% of them, after 1641 ms, 51% stolen, 13% idle |
| 2 | Host 98 in New York: 8% of them, after 1426 ms, 37% stolen, 23% idle | Host 189 in Singapore: 8% of them, after 1747 ms, 26% stolen, 41% idle |
| 3 | Host 196 in Singapore: 7% of them, after 1566 ms, 47% stolen, 18% idle | Host 133 in New York: 6% of them, after 1620 ms, 55% stolen, 7% idle |
| 4 | Host 191 in Singapore: 7% of them, after 1654 ms, 30% stolen, 32% idle | Host 81 in London: 5% of them, after 1762 ms, 40% stolen, 23% idle |
| 5 | Host 151 in Los Angeles: 5% of them, after 1613 ms, 50% stolen, 10% idle | Host 233 in Sydney: 5% of them, after 1666 ms, 25% stolen, 36% idle |

## The wait, by the time stolen from the host where a transfer entered

Each has the wait's p50 / p99 in ms, and those hosts' share of all transfers and of the slowest 1%.

|  | first | then |
|---|---|---|
| 0 to 5% | 4372 / 24587; 60.4%, 37% | 5485 / 25791; 63.4%, 83% |
| 5 to 15% | 3934 / 27040; 19.9%, 59% | 4689 / 24110; 25.3%, 14% |
| 15 to 30% | 3873 / 10320; 10.2%, 1% | 8200 / 22427; 9.8%, 1% |
| 30% or more | 5021 / 17109; 9.5%, 2% | 3615 / 11208; 1.5%, 0% |
