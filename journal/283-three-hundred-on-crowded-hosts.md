# 283. Three hundred on crowded hosts

2027-01-09.

**The questions,** written before the runs. Five validators to a host of four cores show what neither the simulator nor one machine does, and 60 such hosts cost a quarter of what 1,200 validators need.

1. Under `sabotage` every honest vote is needed. Which validator is last in each round, at which step, and why? Who asks for a hurry?
2. Do the tail at 10,000 a second, the slow returners and the collapse at 20,000 show at this size? If so, does each change mend them?
3. Then, on 240 hosts: what do the final rules give among 1,200, and does the seed that broke promise 5 under `sabotage` now keep it?

Each run was made once, and each table is one set of hosts. Waits are p50 / p99 in seconds, and "unpaid" means that over a hundredth got no receipt.
939c4fe3 is the code before. 15126315 stands for that commit with [the new voting rules](284-runs-of-bad-leaders.md), and has [allowances](B520-overload-that-is-not-crowded.md) that were taken back. 0a196678 lacks only [B550](B550-an-allowance-spent-on-peers.md)'s fix.

## Among 300

| Run, of 939c4fe3 | Wait |
|---|---|
| [53](runs/reports/53-300-sabotage-before.json), `sabotage` at 3,000 a second | 3.4 / 10.1 |
| [54](runs/reports/54-300-region-before.json), 10,000 a second; a region dies; is down; returns | 0.71 / 1.06; 1.2 / 2.5; 1.0 / 1.5; 0.77 / 1.5 |
| 54, then 20,000 a second | 4.3 / 26 |

So this size shows the collapse at 20,000, but neither the tail while a region is down nor the slow returners: the last voted after 6.3 s.

| Run, of 15126315 on hosts without AVX-512 | Wait | Expired |
|---|---|---|
| [55](runs/reports/55-300-sabotage-slow-hosts.json), as 53 | 5.7 / unpaid | 4,169 of 240,000 |
| [56](runs/reports/56-300-region-slow-hosts.json), as 54 | 1.8 / 7.3 while healthy, and the backlog then grew to the end | 296,109 of 1,608,000 |

We blamed the new allowances, and took them back. That was a comparison across hosts, and the next runs did not bear it out.

| Runs | 939c4fe3 | 15126315 |
|---|---|---|
| [58](runs/reports/58-300-loads-before.json), [57](runs/reports/57-300-loads.json): 10,000 a second | 0.72 / 1.09 | 0.71 / 1.07 |
| The same, 20,000 for 20 s | 4.9 / 19.8 | 2.9 / 14.3 |
| [60](runs/reports/60-300-sabotage-before.json), [59](runs/reports/59-300-sabotage.json): `sabotage` | 3.1 / 7.3 | 3.1 / 7.3 |

## Among 1,200

These are of 0a196678. **They missed every target for the wait by far more than [the runs before](166-the-final-rules-among-1200.md), left transfers unpaid, and two broke the lab's checks.**
The hosts were slower: at 3,000 a second a round took 310 ms for 255, and the five validators of one host fell behind for good.

| Run | Wait | Not paid |
|---|---|---|
| [61](runs/reports/61-region.json), 3,000 a second; 10,000 | 0.83 / 1.42; 1.6 / 6.2 | 544 |
| 61, Frankfurt dies; is down; returns | 4.7 / 32; 2.7 / 18; 4.0 / 21 | 1,107 more. That host broke `Recovery` and `NotLost` |
| [62](runs/reports/62-sabotage-905.json), `sabotage` | 40 / unpaid | 46,296 of 360,000 |
| [63](runs/reports/63-twenty-thousand.json), 10,000 and then 20,000 a second | 2.9, then 28 / unpaid | 272,473 of 965,000, which broke `NotLost` |

Half of the returners voted after 10.7 s, and the last after 28 s. No run broke a check of agreement or of receipts.
Run 62 kept promise 5, with 1.3 million deliveries in a slot. But lost rounds ended the lean timers early in the load, and 1 MB every 2.9 s or more does not carry 3,000 a second.

## Was it the hosts, or the code?

We should have run the old build on those hosts, and had no budget left for it. So we gave 300 validators only two cores for each five.

| Runs | 939c4fe3 | 0a196678 |
|---|---|---|
| [65](runs/reports/65-300-starved-before.json), [64](runs/reports/64-300-starved.json): 10,000 a second | A median of 37 s, and 35% not paid | 32 s, and 28% |
| [67](runs/reports/67-300-starved-sabotage-before.json), [66](runs/reports/66-300-starved-sabotage.json): `sabotage` | 20 s, and 8% | 10 s, and 2% |

The old code collapses at least as badly. That does not rule out a loss that shows only among 1,200.

**What to do next.** In runs 64 and 65 the median block held about 1,200 transfers and took half a second, while hundreds of thousands waited. So a starved chain pays far less than it could execute, and what binds is the leader's intake.
Sixty hosts of two cores show that in two minutes, for four core-hours. Try each remedy there by itself, beside the code before.

A first pair of runs was lost, since our script ended the hosts before they had sealed their records. That takes up to 50 s. All the hosts cost 365 core-hours.
