# Drills on one machine

Real processes, sockets, disks and signatures on one machine of 32 cores, with `tessel-lab drill scenarios/GROUP/NAME --seed SEED --out OUT`.
This is every run of this series. Each scenario was run once, and the seeds were random, except that of `blast`. Earlier runs,
many of which failed, are in the journal: [floods](../17-floods.md), [forks and kills](../19-fork-and-crash-drills.md).

Except where a heading says so, the machine was never idle: other work ran on it, and so did up to four of these drills at once. "Load" is the range of its
load average during the run. [The drills had priority](#priority), except where the table says otherwise.

## 16 validators

| Scenario | Commit | Seed | Load | Wait p50 / p99 | Slots missed | Peak MB | Other figures | Target | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| `peak` | 63ec5e7 | 1402983599 | 19–54 | 2.35 / 4.33 s | 0 of 75 | 193 | Final p99 357 ms; 0.19 cores | At 3,000 a second for 5 minutes, p99 ≤ 5 s and ≤ 256 MB | Met |
| `twice-peak` | 63ec5e7 | 2282622872 | 35–49 | 2.42 / 4.39 s | 0 of 30 | 226 | p99 4.40 s in the first half, 4.38 s in the second | At 6,000 a second, all finalized and no backlog | Met |
| `third-killed` | 40a181d | 940807653 | 99–112 | 2.82 / 6.90 s | 0 of 30 | 197 | p99 6.45 s with five down, 7.67 s once they are back | p99 ≤ 10 s, and no slot missed after the first two | Met |
| `all-killed` | 40a181d | 1343813852 | 84–94 | 2.99 / 16.6 s | 2 of 15 | 202 | Final again 10.9 s after the restart | Resumes within 20 s, and earlier receipts hold | Met |
| `third-byzantine` | 63ec5e7 | 844332299 | 44–86 | 5.53 / 14.6 s | 0 of 30 | 203 | Both equivocators convicted | No violation | Met |
| `no-quorum` | 63ec5e7 | 698383752 | 38–54 | 16.6 / 73.3 s | 15 of 35 | 309 | Final again after 5.6 s, and on slow links after 14.7 s | Within 20 s of each heal | Met |
| `blast`, no priority | 40a181d | 1 | 47–115 | 4.00 / 8.53 s | 0 of 30 | 195 | Final p99 839 ms; 0.25 cores | The flood costs no slot | Met |
| `thousand-kills` | 40a181d | 638780142 | 35–115 | 0.32 / 1.16 s | 27 of 1,280 | 54 | 1,050 killed after signing; longest gap 1.4 s | No conflicting signatures, and no gap over 2.5 s | Met |
| `rejoin` | 40a181d | 3893200384 | 59–111 | 0.60 / 3.00 s | 3 of 215 | 64 | Final again 2.7 s after the restart of all | All rejoin by themselves; within 5 s | Met |
| `rejoin-slowly` | 40a181d | 3327886900 | 35–115 | 2.38 / 13.7 s | 4 of 215 | 81 | Final again 11.3 s after the restart of all | The same; within 20 s | Met |

In each, every transfer was finalized and every promise held. The checker became stricter between the two commits, so the records from
40a181d were judged again by that of 63ec5e7, with `tessel-lab merge`, and passed.

`thousand-kills` was run once more, on 35476f9 with the same seed, on ten cores of its own and with no priority. Every promise held: the wait
was 0.30 / 1.16 s, 27 of 1,280 slots were missed, and 1,050 processes were killed after signing.

### Again, on fd8a64d

The same seeds, the three at once on 16 cores, at a load of about 80. A seed fixes the traffic, but not the stewards, which follow from the start time.

| Scenario | Wait p50 / p99 | Slots missed | Peak MB | Other figures | Verdict |
|---|---|---|---|---|---|
| `third-killed` | 2.63 / 4.79 s | 0 of 30 | 197 | p99 4.89 s with five down, 4.45 s once they are back | Met |
| `third-byzantine` | 5.39 / 15.2 s | 0 of 30 | 213 | Both equivocators convicted | Met |
| `no-quorum` | 17.5 / 73.4 s | 14 of 35 | 315 | Final again after 5.6 s, and on slow links after 7.5 s | Met |

`blast` lost no slot in [nine runs with cores to itself](../17-floods.md), and `thousand-kills` kept every promise in one such run with the same seed as above.

What the targets do not show:

- **Slow links barely carry the peak.** In `no-quorum`, ten of the missed slots fall in the partitions. On links of 1.7 to 1.9 s every second slot
  has a block, of at most 27,400 transfers. That is 3,400 a second against 3,000 arriving, so the partition's backlog hardly shrinks. Waits reach
  80 s, and memory passes the 256 MB that holds at peak.
- **Bad nodes cost their clients time even when no slot is lost.** A client that calls one must time out and call another, and a busy wallet's later
  nonces wait behind it. `third-byzantine` also had slots that took 6.6 s to be final.

## The peak load and catching up, on an idle machine

Unlike the rest of this page, these ran on an idle virtual machine with 32 cores. [Entry 118](../118-figures-from-an-idle-machine.md) has every run.
`scenarios/load/peak` was cut to 60 s, and run with seeds 1 to 3 on each commit in turn. Every transfer was finalized, no slot was missed, and every promise held.

| Commit | Wait p50 | Wait p99 | A validator's cores | Peak MB |
|---|---|---|---|---|
| bc055182, with the old store | 1.19 to 1.21 s | 1.75 to 1.88 s | 0.32 to 0.34 | 101 to 105 |
| d6fa1701 | 1.20 to 1.22 s | 1.76 to 1.79 s | 0.31 to 0.34 | 120 to 121 |

Catching up was timed on d6fa1701, among four validators on links of 3 ms, with one run of each case.

| A validator returns | Figure | Target |
|---|---|---|
| It is needed, and its links lose everything for 12 s while it fetches 400,000 accounts | The next block is final 2.7 s after the links are well, whether the loss was one way or both | 6 s |
| It is 900,000 transfers behind, among 3,000 accounts | It has its peers' next block 1.0 s after its start. An archive takes 0.4 s, or 4.5 s if it is needed | 10 s |

## 1,200 validators

`vote-fan-in` runs 1,200 processes at 10 transfers a second, and after a minute kills 399, so that every remaining vote is needed. Its load is mostly
its own, since all of them wake at once. The first run is from before this series.

| Commit | Seed | Load | Phase | Wait p50 / p99 | Final p50 / p99 | Slots missed | Deliveries a slot | Verdict |
|---|---|---|---|---|---|---|---|---|
| Not recorded; at `nice 19` | 429753347 | 120–1,170 | all vote | 4.5 / 8.8 s | 2.2 / 5.7 s | 0 of 15 | 106,872 | Slow |
| | | | 399 down | 27.4 / 57.8 s | 2.3 / 20.8 s | **5 of 15** | 90,981 | **Missed**, though no promise broke |
| 63ec5e7 | 325811841 | 18–763 | all vote | 2.90 / 4.90 s | 0.81 / 1.37 s | 0 of 15 | 87,524 | Met |
| | | | 399 down | 2.79 / 4.78 s | 0.72 / 0.89 s | 0 of 15 | 43,076 | Met |

The aim is that no slot is missed, with far fewer deliveries than the 1.44 million of one round of all-to-all votes.

In the first run, the chain kept pace for six slots after the kill. Then certificates came 3 to 5 s after the traced validators had voted, and two
validators logged a jump of the clock, which here means that they were not run for 3 s. With a bare quorum, one such validator holds everyone up. So the likely cause is the starved
machine, and the repeats of unanswered votes will have added to its load. The code also changed between the runs, so they do not prove it.

## The faults of full scale among 600, at 34e80f7

With seed 601, at 20 transfers a second. A whole test run shared the machine, whose load was 30 to 50 for each core, so the waits say little. In each, every transfer was finalized.

| Scenario | Wait p50 / p99 | What came of it |
|---|---|---|
| `half-kills` | 8.4 / 22.3 s | Every promise held. 525 processes were killed after they had signed |
| `half-cut-off` | 5.5 / 47.2 s | Every promise held. Finality resumed 12.9 s after the heal, on links of 1.9 s |
| `half-fork`, first form | 3.6 / 9.0 s | **It failed, since there was no fork.** 92 of the doubled keys were copied just before a vote, found that they were old, and refused to sign. The scenario now pauses them for the copy |
| `half-fork` | 3.1 / 12.4 s | Every promise held. Different blocks were final at 59 heights. All 384 honest nodes had evidence against the 216 within 0.9 s of the heal |

The shortest trace of each of the three was replayed against the spec, and passes. A replay of all eight of `half-kills` was stopped after five minutes, with no verdict.

## Replay against the spec

| Run | `cargo xtask replay OUT` |
|---|---|
| `third-killed` | All 16 traces pass |
| `all-killed` | All 16 traces pass |
| `thousand-kills` | Validator 0's trace passes: 19,497 steps in 30 s. A replay of all 16 was stopped after 7 minutes, with no verdict |

## Priority

The drills ran under `nice -n -10`, which at first did nothing. With `kernel.sched_autogroup_enabled`, Linux shares the processors between
terminals, and `nice` only ranks the processes within one. A validator's core thread had waited 7.3 s for each second that it ran.
Once the drills' group was given the priority too (`echo -10 > /proc/self/autogroup`), it waited 1.2 s. That came 160 s into `thousand-kills` and
`rejoin-slowly`, 15 s into `third-killed`, and after `blast`.
