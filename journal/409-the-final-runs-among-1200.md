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

## What stands in the way

1. **Returners at the peak,** and more widely that serving history competes with the round.
2. **A block's 2 MB.** At 27,000 transfers in a block, the chain pays no more than its rounds allow: 49,000 a second when well, and 10,000 only if saboteurs leave a block every 2.7 s.
3. **Copies and gaps** of busy wallets whenever the wait passes the clients' patience.
4. **Processor time,** which is 1.4 times the skeleton's.
