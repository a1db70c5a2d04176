# 131. The figures among 1,200

2027-01-08.

**The question,** written before the runs. After the changes that [run 37](130-what-limits-ten-thousand-a-second.md) called for, what is the wait among 1,200 real processes at 3,000, 10,000 and 20,000 a second,
and at 10,000 as Frankfurt dies, stays down and returns? The simulator [is a quarter short](129-a-rig-and-a-cost-model.md) at the p99, and one machine has a tenth of the cores. The hosts are again 240 of 4 cores, so that the figures compare.

## The runs

Runs 38 and 39, at efaa355d in the release profile, once each on one set of hosts, for 218 core-hours. [docs/results](runs/README.md#the-latest-runs) has the figures. The budget allowed 40 s at 3,000 a second and 200 s at 10,000, where the targets name ten and five minutes.
**Every target for the wait was missed.** Sabotage, slow minorities and wandering wallets were not run.

| p50 / p99, ms, each on its own set of 240 hosts | bc055182 | A prototype of twenty beats | Run 37 | Run 39 |
|---|---|---|---|---|
| 3,000 a second | 1,333 / 1,933 | 789 / 1,246 | 801 / 1,232 | 686 / 985 |
| 10,000 | Over capacity | 1,595 / 3,097 | 1,144 / 1,911 | 885 / 1,583 |

## What stands between that and a second

The same fit as in entry 130. Several changes, the build's profile and the hosts all differ between the two, so it does not give any one change's gain. The cut has also moved from the last leg to the first.

| Leg, as ms + µs for each transfer | Run 37 | Run 39 |
|---|---|---|
| The cut, to the header | 12 + 3.7 | 11 + 2.3 |
| To enough shards | 114 + 16.5 | 113 + **12.1** |
| Rebuilding | 5 + 3.9 | 2 + 3.4 |
| Executing and signing | 25 + 12.1 | 21 + **10.0** |
| The votes and their certificate | 100 + 2.2 | 92 + 2.8 |
| To the next cut | 28 + 4.4 | 8 + 1.5 |
| **A round** | 283 + 42.7 | **247 + 32.2** |

- **The slope is still a third of a round.** With none, a round would take 247 ms and not 360. Executing is slow here because five validators share four cores: [one alone](129-a-rig-and-a-cost-model.md) takes 5 µs a transfer from the shards to its vote.
- **The p99 at 10,000 is probably set by a few bad seconds.** Twelve quiet seconds of run 38 had 1,212 ms. In run 39 one round was skipped, near 195 s, and there were slow rounds near 245 s. Single hosts stalled for up to a second, and 6% of processor time was stolen. Neither event was traced.
- **At 20,000 the cap of 1 MB on a usual block binds.** Such a block holds 13,600 transfers and its round takes 700 ms or more, so the chain cannot carry 20,000, though a slot's bytes would. Over half the blocks were not even full. The busiest wallet's median was 31 s.
  With 32 µs a transfer, larger blocks would settle at about 700 ms too, with no margin.
- **With Frankfurt down** a quorum reaches to Asia, a round takes 540 ms, and a validator sends twice the bytes. The slowest hundredth missed five blocks or more. A busy wallet that changes its node is the suspect, and was not traced.
- The core thread's steps had a p99 of up to 27 ms by the wall clock, for a proposal, against a target of 20 for the longest. That includes its wait for a core.
