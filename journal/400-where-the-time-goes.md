# 400. Where the time goes among 1,200, before lanes

**The question.** The target is 30,000 transfers a second among 1,200 validators, with a p99 wait of one second. How far is 71f73975 from that, what could the same hosts do at best, and what stands between?

**Answer.** 71f73975 pays about 12,000 a second, and less when it is offered more, while two fifths of the hosts' time is idle. The same hosts can pay 30,000 within 0.98 s.
Getting there takes two changes: transfers must leave the leader's round, and each must cost half of what it does in a first prototype.

## What was measured

These figures were measured earlier, and were not run again for this entry. **Each run was made once,** so a difference of a tenth means nothing. There were three programs:

- **71f73975,** as it was.
- **A throwaway prototype** of lanes, as a patch on 71f73975. Packers spread batches all the time, and a leader only names them. It had no defences and no tests.
- **A bare skeleton** of 2,600 lines, written only to find the limit.

Each ran as 1,200 processes on `world`, with 400,000 wallets. The hosts were 240 shared virtual machines of 4 cores (AMD EPYC with AVX-512, an MTU of 1,500), with five validators on each.
There were two sets of hosts, A and B, and A was the slower. Compare programs only within B.

## The limit, and how it was counted

| Limit | p50 / p99, s | How it was counted |
|---|---|---|
| Any protocol with three votes | 0.29 / 0.39 | Calculated from the delays of `world` alone. A transfer goes straight to everyone, and then each vote goes from all to all |
| Tessel's rules | 0.41 / 0.62 | Calculated likewise. A transfer goes to the best place for a hub, waits for a round of two votes to end, takes three votes, and is reported back |
| The same, with Frankfurt down | 0.81 / 1.04 | The quorum then reaches into Asia |
| The same, with a third silent | 0.82 / 1.04 | The quorum is everyone who is left |
| **These hosts, at 30,000 a second** | **0.70 / 0.98** | Measured with the skeleton |

The skeleton checks every signature, executes every transfer, syncs before each vote and casts the same three votes. It has no skips, HTTP, receipts, store or defences, and its load is its own. So it shows what cannot be avoided.

## The wait

Cells are p50 / p99 in seconds, and two in one cell are two runs. "Pays" is the rate of receipts while that load was offered.

| Offered a second | 71f73975 on A | 71f73975 on B | Prototype on B | Skeleton on B |
|---|---|---|---|---|
| 3,000 | 0.90 / 1.8 | 0.70 / 0.99 | 0.79 / 1.10 | 0.69 / 0.96 |
| 10,000 | 2.0 / 6.8; 1.4 / 3.9 | 0.89 / 1.52 | 0.86 / 1.26; 0.94 / 2.2 | 0.68 / 0.93 |
| 20,000 | | Pays 12,800 | 1.08 / 2.6 | |
| 30,000 | Pays 6,900 | Pays 11,200 | Pays 25,600, with 1.7 / 28 | 0.70 / 0.98 |
| 45,000 | | | | 0.72 / 1.30, or 0.74 / 1.00 with other settings |
| 10,000, as Frankfurt dies | 2.5 / 5.9 | | 1.3 / 3.2 | |
| While it is down | 3.1 / 23 | | 1.16 / 1.68 | |
| As it returns | 5.7 / 23 | | 1.13 / 3.3 | |
| Until a returning validator votes | 9.4 / 38 | | 7.9 / 13 | |
| 3,000, with 399 running `sabotage` | 9.8 / 38 | | 4.0 / 8.9 | |

**Checks failed in these runs.** 71f73975 broke `not_lost` in three, since transfers that a node had accepted expired or were never answered, and `recovery` in two. Under `sabotage` no block was final for 21.5 s.
The prototype broke both from 20,000 a second on, and its saboteurs did nothing to its lanes but swallow what they were sent. No run broke agreement or gave a false receipt.

## A block's stages, on B

Each cell gives the ms from the cut until half, 90% and the last of the validators were done, in the median block.

| | 71f73975, 3,000 | 71f73975, 10,000 | 71f73975, 30,000 | Prototype, 30,000 | Skeleton, 30,000 |
|---|---|---|---|---|---|
| The leader has signed | 12 | 30 | 156 | 160 | 0 |
| The header is seen | 75, 138, 244 | 110, 163, 414 | 307, 350, 820 | 268, 326, 1,647 | 52, 119, 154 |
| The block is valid | 92, 164, 371 | 149, 227, 989 | 488, 588, 2,090 | 300, 506, 24,932 | 62, 128, 342 |
| It is justified | 243, 305, 391 | 301, 360, 538 | 631, 663, 1,199 | 492, 557, 3,745 | 240, 309, 358 |
| It is reported final | 472, 532, 721 | 576, 630, 1,188 | 907, 949, 2,151 | 889, 951, 25,115 | 473, 537, 606 |
| From one cut to the next | 266 | 332 | 847 | 532 | 240 |

## What the machines did

| The median host's time | 71f73975, 3,000 | 71f73975, 10,000 | 71f73975, 30,000 | Prototype, 30,000 | Skeleton, 30,000 |
|---|---|---|---|---|---|
| Computing | 14% | 22% | 25% | 39% | 42%, with the kernel's |
| In the kernel, mostly for the network | 14% | 20% | 26% | 35% | |
| Waiting for a disk | 1% | 1% | 0% | 0% | |
| Idle, waiting for messages | 67% | 51% | 41% | 18% | |
| Stolen by other tenants | 4% | 5% | 6% | 6% | 4% |
| Stolen from the worst tenth, at least | 23% | 23% | 24% | 14% | 20% |

| A validator's ms in a second | 71f73975, 3,000 | 71f73975, 10,000 | 71f73975, 30,000 | Prototype, 30,000 | Skeleton, 30,000 |
|---|---|---|---|---|---|
| All its threads | 154 | 231 | 265 | 411 | 193 |
| The core thread | 64 | 70 | 62 | 79 | 27, for votes |
| The workers | 32 | 82 | 65 | 165 | 113 |
| Sending and receiving | 31 | 47 | 70 | 72 | 50 |
| The core thread waits for a core | 67 | 114 | 157 | 312 | |
| It waits for a vote's sync | 45 | 36 | 9 | 42 | |

## Why the last were last

The step from half to 90% is mostly distance. The tail after that is slow machines. In each phase of 71f73975 on B, five hosts of 240 took over half of the last twelve places, and other tenants had stolen 21 to 58% of their time. On A the worst host lost 69%.
Such a host needs seconds for one block. Once it is behind it can stay so for a minute, and all that time it accepts its clients' transfers.
Under `sabotage` a quorum needs every honest vote, so those hosts set the pace: on A, half had voted after 767 ms and the last after 1,535.

## What follows

1. **At 3,000 a second nothing is left to gain but hops.** The wait is the skeleton's. Leaders beside the hubs gave the skeleton 0.91 s in place of 0.96, which is within the noise.
2. **Above 10,000 the machines wait for one leader.** A round takes three times as long while two fifths of the time is idle, so it is coordination that must change.
3. **With lanes they are busy instead.** The prototype moved the work without shrinking it. It takes twice the skeleton's processor time, so the slowest hosts fall behind. Its leader needs 11 µs a transfer before it can sign.
4. **Both changes are needed.** A skeleton whose leader spreads the body also carried 30,000, but with a p99 of 1.58 s in place of 0.98. Lean code gives the rate, and lanes give the tail.
5. **These links allow little redundancy.** At 57, 171, 286 and 450 Mbit/s each way, a host's round trip had a p99 of 80, 260, 440 and 3,450 ms, and the traffic took 0.8 to 2.2 of its cores.
   The skeleton sends 1.25 shards for each that is needed, which makes 26 Mbit/s a validator at 30,000 a second. Coding k shards into 2k + 4 would take 63, or 315 a host.
