# 409. The final runs among 1,200

2027-01-10.

## The question

With [fewer copies](408-an-overload-that-feeds-itself.md), does the chain hold 30,000 a second for three minutes, and bear a burst and a lost region? Do terms, with their mends, beat a leader in each round against 399 saboteurs?
Each depends on the slowest of 240 real hosts.

And do the brief's own failures leave every promise whole on these rules: a third cut off for 20 minutes, a fork, a power cut and a thousand kills? No one machine holds 1,200 validators.

## The hosts

240 of four cores with AVX-512 ran five validators each, and 16 more ran the clients, at an MTU of 1,500. They cost 360 core-hours. The median host lost 3 to 6% of its time to other tenants, and a tenth lost over 13 to 27%.
Each figure is from **one drill** of 2c63734a, with real clients and a new chain's settings. That is before the mends of B1565, B1825 and B1826, and before gaps went by the last block.

## The peak holds for three minutes

| p50 / p99, ms | Tessel ([table](runs/reports/83-three-minutes-at-the-peak.md)) | The skeleton | 71f73975 | Target on these hosts | |
|---|---|---|---|---|---|
| 3,000 a second, for 18 s | 704 / **955** | 736 / 969 | 749 / 1,398 | 1,468 | Met |
| 10,000, for 20 s | 743 / **1,922** | 762 / 1,019 | | 1,172 | **Missed** |
| 30,000, for 180 s | 839 / **1,327** | 781 / 1,098, for 22 s | | 1,373 | Met |
| Processor time at 3,000, ms a second | 115 | 82 | | 110 | **Missed** |
| At 30,000 | 293 | 203 | | 250 | **Missed** |
| Mbit/s sent at 30,000 | 28 | 26 | | 50 | Met |

All 5,858,000 transfers were paid, and every promise held. The target of one second, which is for validators with cores of their own, is not shown.

- **At 10,000** one gap of 1.5 s between blocks set the p99 of so short a phase. Its cause was not traced. The 6 s in which the load tripled had a p99 of 3.0 s, all of it at hosts that lost 5 to 15% of their time.
- **Where the time goes at the peak.** The median transfer waits 280 ms for its block to be cut, and 552 until its node reports that. Distance needs 415 in all. The slowest hundredth wait 776 and 736.
  The median host computes for 29% of the time, is in the kernel for 24%, and idles for 40%. So the wait is mostly the round's distances, and the tail is the wait for a cut.
- **The last validators** are on the hosts that lost most time. About five were 20 s behind in the median block, and all were level at the end.
- **Processor time** over the skeleton's is in execution and its roots (41 ms for 14), the thread that votes (45 for 25), and the API, store and index, which the skeleton hardly has (29).

## A burst

[Offered 45,000 a second for 30 s](runs/reports/84-a-burst.md), the chain paid 37,100 meanwhile, and all of it afterwards. The wait was 2.2 / **14.0 s**, against a target of 2, and still 0.9 / 5.5 from 5 s after the end. Every promise held.
The skeleton carried that rate at 1.04 s. The median block was full, at 27,000 transfers, and came every 544 ms. A larger block takes longer to execute, and blocks may not be larger still, so this is the chain's capacity on these hosts.
An overload no longer collapses it.

## A region at the peak

| 30,000 a second ([table](runs/reports/85-a-region-at-the-peak.md)) | Paid a second | p50 / p99, s | Target |
|---|---|---|---|
| All is well, in the load's first 12 s | 28,600 | 0.9 / 2.3 | |
| Frankfurt dies | 23,300 | 2.4 / **8.1** | 3 |
| It stays down | 33,900 | 1.3 / **5.0** | 2 |
| It returns | 17,800 | 7.5 / **a fifth expired** | 2 |

All three are missed, and the return broke `NotLost` and `Recovery`. Half of the returners voted after 21.6 s, against a target of 10, and some not by the end.

**The returners slow the chain.** They fetch 800,000 transfers each from validators that have little time to spare. The mean validator's serving rose from nothing to 58 ms a second of a worker, and its sending from 32 to 51 Mbit/s.
A block was then final after 1,354 ms for 790, and hosts idled for 17% of the time for 44%. A validator would have to serve history only from the time that it has left over. That is a new rule, and was not built.

## 399 saboteurs

Both drills had seed 1003 and the saboteurs of `full-sabotage`, at 10,000 a second for 64 s.

| | Paid a second, after 20 s | Paid in all | p50 / p99, s | Between cuts, p50 / p99 | Slots with nothing final | Vote deliveries in a slot, the colluders' too |
|---|---|---|---|---|---|---|
| [A leader in each round](runs/reports/87-sabotage-without-terms.md) | 5,300 | 57% | 31 / never | 1.1 / 10.3 | 1 of 16 | 1.8 million |
| [Terms](runs/reports/86-sabotage-with-mended-terms.md) | 8,900 | 99.9% | 4.8 / **25** | 0.8 / 1.4 | None | 2.7 million |

Every promise held in both, and both miss the target of 6 s. The earlier runs, on other hosts, paid 3,000 a second.

**Terms are the better design,** and the chain no longer stalls. What is left is the wait for a block: the busiest wallet's median was 13.7 s, though blocks had room, and clients sent four copies of each transfer. I suspect that its nonces wait behind gaps, and did not trace it.
**A new chain still does not get terms.** The lab's suite and the black box have not run under them, no model checks their progress, B1580 to B1582 are open, and this is one seed. A chain can take them with `tessel upgrade approve --rules 10`.

## The brief's own failures

These ran once each at 25c8f954, which is the final code but for the mend of B1810, with real signatures and the scenarios of `scenarios/full-scale`. They cost about 130 core-hours.
To fit 75 to 100 validators on a host of eight cores, a slot had four beats and not twenty. The hosts were still 80 to 94% busy, so **the times say little about validators with cores of their own.**

| | Safety and data | Promise 5 |
|---|---|---|
| [1,050 kills](runs/reports/88-kills.json), each after the validator had signed | No conflicting signature. All 11,500 transfers were paid | Held. The last voted again after 21 s |
| [A fork](runs/reports/91-fork.json), with 432 keys on both sides for 20 minutes | Blocks differed at 640 heights. All 768 honest nodes restarted, and had evidence within 1.5 s of the heal. `tessel verify` convicts 429 offline | Not judged after a fork |
| [A real power cut](runs/reports/89-power-loss.json) of 400, for two minutes, at 300 a second | Held. All 60,000 were paid | **Broken.** As they returned nothing was final for 34 s, and about 70 were still behind at the end |
| [400 cut off](runs/reports/90-cut-off.json) for 20 minutes, then 401 | Held. 800 finalized, and 799 did not | **Broken.** The 800 missed 41 slots of 300, with one gap of 22 s. Finality resumed 58 s after the heal, on links of 1.9 s |

The power cut differed from its scenario in its load and in 400 for 399, since it takes whole hosts. So in the last two rows every vote that was left was needed. The runs of 86e8010 passed both on 60 and 30 hosts, and the cut-off failed then too on twelve, as here.
Two traces each of the kills and the power cut replay against the spec, with 160,000 events.

## 97,168 random scenarios

`explore` ran at b2b57fb0 on seeds from 20,280,000 on: 39,212 plain, 28,672 with `--lanes`, 15,360 with `--seats` and 13,924 with both. That took about 55 core-hours. Thirteen further batches of four were cut short at the end.
Over half had Byzantine validators, and 1,850 forked. **None broke agreement, or had an honest validator sign a conflict or be accused.** 374 failed some check, and 211 more were late with an excuse.

| Seeds | The checker says | For example | Cause |
|---|---|---|---|
| 299 | An honest block was not valid at some validator within the bound | 20423199, both options | **B1840,** not traced. [Before lanes](167-forty-thousand-scenarios.md) that was one in 900, and now it is one in 320 |
| 27 | Finality resumed late | 20300347 | Not traced. That is one in 3,600, for one in 1,200 |
| 20 | A validator did not vote at the end | 20512248, `--seats` | Not traced |
| 13 | Colluders delayed a message or wasted checks, or a certificate was announced out of turn | 20354038 | Like B60 and B504, by their words |
| 9 | A handover removed a validator that was honest, present and willing | 20496153, `--seats` | **B1841,** not traced. All had epochs of two to five slots and liars, and in eight it had just rotated to a new node |
| 4 | A transfer was not final in time | 20361029, `--lanes` | Not traced |
| 1 | Two nodes went on after a fork | 20282037, `--seats` | They halted on a fork twelve epochs ahead, restarted, and had lost the handovers that lead there. By reading, a real node keeps those in the evidence's file, which the simulator's stores lack |
| 1 | A receipt named a second place | 20510397 | Seven of nine were twins. By reading, the checker excuses a private branch only if its receipt comes second |

## One machine, in turn with 71f73975

Three runs each of 71f73975 and 374a1fdd, on an idle machine of 32 cores, with slots of 40 MB. These are p99s in ms. The machine was disturbed in the third pair, and more so in the older build's run.

| | 71f73975 | Lanes | Target | |
|---|---|---|---|---|
| 16 validators, 20 a second for 10 s | 737, 783, 772 | 773, 786, 783 | No worse | About equal |
| 3,000 for 11 s | 800, 803, 2,198 | 822, 828, 820 | No worse | **20 ms worse** |
| 30,000 for 15 s, from a step | 1,605, 2,018, unpaid | 921, 901, 911 | 900 | **Just missed** |
| 7 validators, 100,000 for a minute | Not run | 1,009, 1,019, 1,029 | 1,500 | Met |

[Entry 407](407-terms-and-a-lost-region-among-1200.md#on-one-machine-in-turn-with-71f73975) had 790 to 800 and 841 to 884, with longer phases. The two builds of lanes were not run in turn, so a small regression is not ruled out.
Twice the capacity was not run on one machine. At 1.6 times it, [216 validators paid nine tenths](408-an-overload-that-feeds-itself.md).

## A soak

One validator of edef8cbb on four quiet cores took 30,000 a second over 100 million accounts for 20 minutes, with its clients on four more. All was paid, and the longest wait was 1.6 s. Memory rose from 8.2 to 9.0 GB in the fifth and sixth minutes, and ended at 9.1.
So [B1790](620-what-one-node-serves-in-the-end.md) did not show with cores and a disk of its own. The hour was not run.

## What stands in the way

1. **Returners at the peak,** and more widely that serving history competes with the round.
2. **A block's 2 MB.** At 27,000 transfers in a block, the chain pays no more than its rounds allow: 49,000 a second when well, and 10,000 only if saboteurs leave a block every 2.7 s.
3. **Copies and gaps** of busy wallets whenever the wait passes the clients' patience.
4. **Processor time,** which is 1.4 times the skeleton's.
