# Results with 1,200 validators on many hosts

Every run that produced a record is here, once each, with its report in [runs/](reports). [one-machine.md](one-machine.md) has the
repeated comparisons between commits and the cost from 16 validators up, and [drills.md](drills.md) the fault drills at 16.
[promises.md](promises.md) has the last verdict on each promise, from real nodes under faults.
[siege.md](siege.md) has what 399 colluders can do to one node, and [disk.md](disk.md) what a failing disk can.
[crowding.md](crowding.md) has millions of accounts, busy wallets, full blocks and hostile clients, under the rules of rounds.

## The latest runs

[Entry 409](../409-the-final-runs-among-1200.md) has the runs with lanes. These are the last before them.

1,200 processes at efaa355d, on `world`, with 400,000 wallets that keep to their nodes. The 240 virtual hosts had 4 cores (AMD EPYC with AVX-512) and five validators each, and their tunnels, with an MTU of 1,500, used the same cores.
[Run 39](reports/39-ten-thousand.json) is `full-ten-thousand` with seed 703, and [run 38](reports/38-region.json) is `full-region` with seed 702. Each was made once, by [the commands below](#the-machines). All 3,902,000 transfers were paid, and every promise held.

| Run | Phase | Wait p50 / p99, ms | Target p99, all **missed** | Between blocks, p50 | Cores, MB, Mbit/s | Vote deliveries in a slot |
|---|---|---|---|---|---|---|
| 39 | 3,000 a second, for 40 s | 686 / 985 | 900 | 263 ms | 0.14, 126, 4.8 | 392,000 |
| | 10,000, for 200 s | 885 / 1,583 | 1,000 | 361 | 0.20, 168, 11.5 | 317,000 |
| | 20,000, for 30 s | 5,438 / 37,462 | 2,000 | 681 | 0.22, 218, 19.7 | 419,000 |
| | 10,000 again, from 5 to 20 s later | 3,491 / 17,492 | 1,000 | 677 | 0.22, 205, 21.1 | 401,000 |
| 38 | 10,000, for 12 s | 873 / 1,212 | 1,000 | 345 | 0.19, 145, 10.5 | 305,000 |
| | Frankfurt's 300 die: the next 13 s | 1,701 / 3,262 | 3,000 | 571 | 0.19, 164, 18.9 | 220,000 |
| | They stay down, for 27 s | 1,588 / 4,009 | 2,000 | 540 | 0.21, 188, 22.9 | 225,000 |
| | They return: the next 42 s | 1,151 / 4,565 | 2,000 | 401 | 0.24, 231, 19.0 | 534,000 |

Offered 20,000 a second, the chain paid about 14,000. Of the validators that returned, half voted after 14.6 s and the last after 43 s, against a target of 10.
The targets for a healthy validator's cost were met: 0.2 core and 8 Mbit/s at 3,000 a second, and 0.5 and 30 at 10,000. [The journal](../131-the-figures-among-1200.md) says where the time goes,
and has [run 37](../130-what-limits-ten-thousand-a-second.md), of an earlier commit.

![3,000, 10,000 and 20,000 a second: run 39](reports/39-ten-thousand.svg)

### Sixteen validators on one machine

A drill on `world` with 400,000 wallets, on an idle machine of 32 cores (AMD EPYC): 4 s to warm up, then 20 s at each rate. The two commits took turns, each with its defaults, on seeds 7101 to 7103.
Every transfer was paid, and every promise held. The target of 900 ms at 10,000 a second is just **missed,** and is for 10 million accounts, which were not run.

| A second | Commit | Wait p50, ms | Wait p99, ms | Cores | Mbit/s |
|---|---|---|---|---|---|
| 3,000 | bc055182 | 1,169, 1,160, 1,198 | 1,749, 1,743, 1,781 | 0.29 to 0.31 | 5.7 to 5.8 |
| | 75ac512d | 563, 573, 556 | **833, 827, 816** | 0.29 to 0.32 | 5.4 to 5.6 |
| 10,000 | bc055182, over its capacity | 6,170, 6,211, 6,239 | 10,871, 10,956, 10,879 | 0.63 to 0.65 | 17.2 to 17.5 |
| | 75ac512d | 627, 632, 637 | **921, 927, 934** | 0.58 to 0.59 | 12.3 to 12.5 |

## With four blocks in a slot

1,200 processes on virtual hosts of 8 cores, on `world`, with wallets that keep to their nodes. Full load is 3,000 transfers a second on 60 hosts, and light load 50 a second. [The commands](#the-machines) are below, and each run's
`--seed` fixed its leaders too. No run gave a wrong answer, or had an honest validator sign a conflict. Each was made once, unless a row gives several.
All were before 1f00fe2. The code has [changed since](../../CHANGELOG.md#since-1f00fe2).

**These hosts were slow.** [The same work took them a third more processor time](../83-overloaded-hosts.md#slow-hosts) than those of runs 16 to 21, 23 and 24, whose figures are in the last column.

| Case | Target | Measured, p99 wait unless said | | Run: scenario, commit, seed | On the faster hosts |
|---|---|---|---|---|---|
| Healthy, ten minutes | 1.8 s, final in 0.8 s | 2.19 s, final in 1.27 s. Medians 1.37 and 0.77 | **missed** | 36: `full-healthy`, d2da58e, 115 | 1.81 and 0.82 (run 20) |
| | 0.14 core, 200 MB, 8 Mbit/s | 0.144, 122, 5.0 | nearly | | 0.105, 182, 5.0 |
| Vote deliveries in a slot | 120,000; 500,000 at worst | 107,345; **1,170,183** as 399 returned | met; **missed** | 36; 34 | 99,434; 236,806 |
| 6,000 a second for 25 s | 5 s, and normal 10 s after | **49 s, and not normal by the end.** 12 s in run 29 | **missed** | 34: `full-crash`, d2da58e, 105 | 2.1, 2.5 and 5.1 |
| 399 are down | 5 s | 40 s, in that backlog. 4.4 s in run 29 | **missed** | 34 | 2.6 to 3.4 |
| They return | 5 s, and all vote within 15 s | 35 s, and 26 s. **Nothing was final for 23 s, which breaks promise 5** | **missed** | 34 | 4.3, and 20.5 (run 21) |
| 399 run `sabotage` | 12 s | 30 s. All were paid | **missed** | 33: `full-sabotage`, d2da58e, 112 | 9.5 (run 17) |
| One wallet sends 2,000 a second, of 6,000 | 1.5 times the others' | 5.8 s, for 4.5. In run 28, 15.6 for 7.3 | met once | 35: `full-busy-wallet`, d2da58e, 107 | 17.1 for 3.0, before the mend (run 24) |
| Real delays between hosts. 380 lose power and unsynced writes, and 19 are killed | Every promise | All held. 4.8 s while down and 5.1 s as they return. The last voted after 68 s | met | 30: `full-power-loss`, 86e8010, 111 | |
| 400 cut off for 20 minutes, then 401. Light load | 800 finalize, and 799 do not | No slot missed of 300, and then nothing final | met | 32: `full-cut-off`, 86e8010, 108, on 30 hosts | |
| The heal, onto links of 1.9 s | Five slots | 14.7 s for three traced validators of the 800, and **40 s** for the last of the 400. On 12 hosts some had not caught up after 108 s | **missed** | 32, and 31 | |
| 432 keys on both sides for 20 minutes. Light load | Every honest node convicts 400 | 1,195 conflicting heights. All 768 had evidence within 0.7 s of the heal, and it convicts the 432 | met | 27: `full-fork`, f3507db, 109, on 16 hosts | |
| 1,050 kills among all. Light load | No conflicting signature | None. 1.71 s, and each voted again within 11.7 s | met | 25: `full-kills`, f3507db, 110, on 12 hosts | |

The healthy and Byzantine rows have not yet been run three times. `cargo xtask replay` accepted the sampled traces of runs 24, 25, 27, 30 and 33 to 36. Long traces need more memory than it asks for: set
`_JAVA_OPTIONS=-Xmx12g`. The fork's eight took 33 minutes.

![Ten minutes at the peak: run 36](reports/36-healthy.svg)

![Twice the peak, a third killed, and their return: run 34](reports/34-crash.svg)

### Against the earlier designs, on one machine

16 validators at the peak for 40 s, with scattered traffic, on an idle machine of 32 cores. Each older commit took turns with d2da58e, on three fresh seeds (1801 to 1806). Every transfer was paid.
[one-machine.md](one-machine.md#the-benchmark) has the command.

| Commit | p99 wait, s | Finality, p99 ms | Cores | MB | Mbit/s |
|---|---|---|---|---|---|
| d44d2b1 | 4.90, 4.83, 4.83 | 844 to 901 | 0.22 to 0.23 | 182 to 187 | 5.6 to 5.7 |
| 3d11e99 | 4.32, 4.32, 4.30 | 324 to 330 | 0.22 to 0.23 | 155 to 159 | 5.3 |
| d2da58e | **1.65 to 1.67** in six runs | 604 to 646 | 0.29 to 0.31 | 96 to 97 | 5.6 |

Among 16 it takes a third more processor time than they did, and a block takes longer to be final than in 3d11e99, which spread blocks ahead of their slots.

### Two hours

`tessel-lab drill scenarios/load/soak --seed 1701 --data DATA --out OUT`, at 5c0211e, on eight cores: 16 validators at the peak, and a kill every 20 s. The disk is `du` of their folders, once a minute.
All 21,600,000 transfers were paid, no slot was missed, and every promise held. The p99 wait was 2.15 s, and did not rise. **Memory rose, from 188 to 245 MB,** though each process lives only minutes.
The traffic opened about 430,000 accounts, which at 106 bytes would be 46 MB of that. The disk levelled off once bodies were pruned, and then grew by about 30 MB an hour. We did not separate the causes by experiment.

![Two hours at the peak](reports/soak.svg)

## With rounds

The other runs of these rules, in order, with those that failed.

| Run | Scenario, commit, seed | What came of it |
|---|---|---|
| 22 | `full-crash`, a7eeb06, 105 | Slow hosts. p99 waits of 1.91 s healthy, 16.2 at twice the peak, 4.0 with 399 down and 12.3 as they returned. Its report was lost |
| 23 | 28 s at the peak, d4218b5 and then f3507db, 106 | On the same hosts: 1.84 and 1.82 s, and 0.108 core for both. So run 22 was not the code |
| 24 | `full-busy-wallet`, f3507db, 107 | The wallet waited 17 s: [leaders dropped its transfers](../58-a-busy-wallet-among-1200.md) |
| 26 | `full-cut-off`, f3507db, 108, on 12 hosts | Promise 5 broken: 269 had not caught up after 108 s, [drowned in duplicates](../83-overloaded-hosts.md#duplicates) |
| 28 | `full-busy-wallet`, 86e8010, 107 | Slow hosts. The wallet waited 15.6 s, and the others 7.3 |
| 29 | `full-crash`, 86e8010, 105 | Slow hosts. 1.95, 12.0, 4.4 and 12.4 s, as in run 22. The last voted after 36 s. Every promise held |
| 31 | `full-cut-off`, 86e8010, 108, on 12 hosts | Promise 5 broken: 69 had not caught up after 108 s. Three traced validators of the 800 finalized after 13 s |

Runs 16 to 21 were on 60 of the faster hosts, once each.
Every transfer of these was paid, and every promise held. Times are p50 / p99.

| Run | Scenario, commit, seed | Phase | Wait, s | Finality, ms | Vote deliveries in a slot | Cores, MB, Mbit/s |
|---|---|---|---|---|---|---|
| 16 | `full-crash`, 23aeacd, 101 | healthy | 1.17 / 1.73 | 585 / 711 | 97,785 | 0.098, 160, 4.9 |
|  |  | 6,000 a second | 1.45 / 2.12 | 851 / 950 | 97,523 | 0.166, 181, 9.7 |
|  |  | the 15 s after | 1.15 / 1.70 | 577 / 838 | 96,738 | 0.105, 181, 5.5 |
|  |  | 399 down | 1.48 / 2.59 | 1,453 | 156,552 | 0.100, 186, 5.1 |
|  |  | they return | 1.50 / 9.54 | 605 | 678,655 | 0.186, 248, 7.6 |
| 17 | `full-sabotage`, 1d500ec, 102 | all | 4.09 / 9.52 | 2,063 / 5,877 | 386,517 | 0.110, 208, 6.0 |
| 18 | `full-crash`, 1d500ec, 101 | healthy | 1.23 / 1.77 | 649 / 764 | 97,664 | 0.100, 158, 4.9 |
|  |  | 6,000 a second | 1.61 / 2.49 | 981 / 1,187 | 99,656 | 0.174, 180, 9.7 |
|  |  | the 15 s after | 1.25 / 1.85 | 658 / 1,065 | 94,995 | 0.111, 180, 5.6 |
|  |  | 399 down | 1.70 / 3.38 | 1,745 | 164,948 | 0.107, 184, 5.2 |
|  |  | they return | 1.60 / 5.85 | 692 | 265,021 | 0.186, 223, 7.2 |
| 19 | `full-one-block`, 1d500ec, 103 | all | 3.63 / 5.60 | 1,506 / 1,658 | 77,846 | 0.077, 166, 4.7 |
| 20 | `full-healthy`, 2157bf9, 104 | all | 1.24 / 1.81 | 652 / 824 | 99,434 | 0.105, 182, 5.0 |
| 21 | `full-crash`, d4218b5, 105 | healthy | 1.24 / 1.78 | 652 / 753 | 98,150 | 0.102, 160, 4.9 |
|  |  | 6,000 a second | 1.80 / 5.08 | 1,011 / 1,222 | 97,653 | 0.178, 188, 9.7 |
|  |  | the 15 s after | 1.26 / 1.84 | 645 / 1,082 | 98,075 | 0.115, 188, 5.7 |
|  |  | 399 down | 1.50 / 2.87 | 1,409 | 148,403 | 0.106, 183, 5.1 |
|  |  | they return | 1.45 / 4.30 | 705 | 236,806 | 0.181, 223, 7.0 |

Those, against the targets:

| Target | |
|---|---|
| Healthy: a wait of 1.8 s, and finality in 0.8 s | Met in the runs of a minute. **Just missed** over ten minutes, by 9 and 24 ms |
| One block a slot: 5 s | **Missed:** 5.6 s here, and 5.07 s in the simulator |
| Twice the peak: 5 s, and normal 10 s after | Met twice. Run 21 took 5.08 s, counting the busiest wallet, which took 6.3 s. We did not find out why it differs |
| A third down: 5 s | Met |
| As they return: 5 s, and all vote within 15 s | The wait was met in run 21. Voting was **missed:** half after 14.5 s there, and the last after 20.5 s |
| A third Byzantine: 12 s | Met here, where they cannot see honest timers. [**Missed** in the simulator](simulations.md#the-wait-by-case), where they can |
| 120,000 deliveries when healthy, and 500,000 at worst | Met since run 17 |
| 0.14 core, 200 MB and 8 Mbit/s when healthy | Met |

Finality is counted for every validator from the block's beat. So in a phase with a third down, its p99 is of those who catch up later, and is left out.

![Ten minutes at the peak](reports/20-rounds-healthy.svg)

**The rest of this page, `one-machine.md` and `drills.md` are of the timetable that the rounds replaced.**

## Against the earlier targets

These are the runs on many hosts. The misses under faults have been worked on since, and [measured again](#since-then) only on one machine.

The network is `world`. The peak is 3,000 transfers a second from 400,000 wallets, and light load 50 a second from 10,000.

| Run | Target | Measured | |
|---|---|---|---|
| 4. Peak for 10 minutes | p99 wait 5.5 s, for the busiest wallet too | 4.63 s and 4.76 s | met |
| | final within 1.5 s (p99), none lost | 0.66 s; all 1,800,000 final, no slot missed | met |
| | 0.25 core, 256 MB, 10 Mbit/s; memory flat | 0.14, 191 at most, 5.1; the mean stayed at 157 to 172 MB after warming up | met |
| | 120,000 vote deliveries a slot | 84,451 | met |
| | the goal: 4.5 s and 0.5 s | 4.63 s and 0.66 s | **missed** |
| 4, 5. 6,000 a second for 2 minutes | all final, p99 8 s | all final; 12.3 s, then 7.8 s on a later commit | met once, narrowly |
| 6 to 8. 399 lose power for 2 minutes | no slot missed after the first two | 16 missed at the default pace; none at 40 Mbit/s | **missed** by default |
| | p99 wait 10 s | 8.2 s while they are down, 14.6 s while they return, 13.2 s overall | **missed** |
| | all voting within 60 s | 50 s median, 64 s at most | **missed** |
| 9, 10. 399 Byzantine | no fork, no wrong answer | none, and all final; p99 wait 107 s and 100 s | met |
| 11, 13. 400 cut off for 20 minutes, then 401 | 800 finalize, 799 do not | no slot missed of 300; then nothing final in 10 | met |
| | finality within 5 slots of healing onto 1.9 s links | 62 s, and 75 s on a later commit, until the last validator had caught up | **missed** |
| 12. 432 on both sides for 20 minutes | both finalize; every honest node convicts 400, and nobody honest | 297 conflicting blocks; all 768 had evidence within 1.6 s, against 432 twins; the file that we checked offline took 1.0 s | met |

![Ten minutes at the peak, and two at twice the peak](reports/04-peak.svg)

## The machines

Virtual machines with 4 GB for each core (AMD EPYC where we looked), on shared hardware whose speed varies by up to a factor of
two, joined by tunnels with an MTU of 1,500 that use the hosts' own cores. Every validator is its own process, with its own keys
and folder, and checks every signature.

| Runs | Hosts | Validators on each | Delays |
|---|---|---|---|
| 0 to 2 | 237 of 2 cores | 5 or 6 | by the network itself |
| 3 to 10 | 60 of 8 cores (58 in run 10) | 20 or 21 | by the lab |
| 11 to 13 | 12 of 8 cores | 100, and their twins | by the lab |

```sh
tessel-lab accounts accounts.bin
# on each host:
tessel-lab drill scenarios/full-scale/full-peak --accounts accounts.bin --data DATA --out OUT \
    --hosts HOST0,HOST1,... --host-index I --start SECONDS --seed S    # [--pace 40] [--real-network]
# with all the records in one place:
tessel-lab merge scenarios/full-scale/full-peak RECORDS... --out REPORT
cargo xtask replay REPORT
```

The power cuts of 19 hosts, with their unsynced writes, and the partition of 400 were made by the machines and the network.

## Every run

Times are p50 / p99. No run was given a seed, so each drew its own, with other traffic and other stewards. **So a repeat is not
the same run again,** and one run of each does not prove that a change caused a difference.

| | Scenario | Commit | Finality, ms | Wait, s | Missed slots | |
|---|---|---|---|---|---|---|
| 0 | a minute at the peak | 64d2919 | 745 / 2,223 | 26 / never | 7 of 15 | Our mistake: the load began 17 s before the validators. An earlier try, also late, could not be merged |
| 1 | 40 s at the peak | d44d2b1 | 1,540 / 2,133 | 3.8 / 8.1 | 0 | |
| 2 | 44 s at the peak | 64d2919 | 536 / 720 | 2.8 / 5.1 | 0 | Built with AVX-512, as was run 0 |
| | then 24 s at twice | | 931 / 1,640 | 7.0 / 26.8 | 0 | The proposer choked on repeats |
| 3 | `full-probe`, peak | f0cc1ca | 524 / 668 | 2.7 / 4.7 | 0 | |
| | twice | | 1,106 / 2,741 | 3.5 / 7.1 | 0 | |
| 4 | `full-peak`, peak | f0cc1ca | 493 / 660 | 2.6 / 4.6 | 0 | |
| | twice | | 1,060 / 4,227 | 3.8 / 12.3 | 0 | |
| 5 | `full-double` | 3723465 | 864 / 3,010 | 3.5 / 7.8 | 0 | 242 MB |
| 6 | `full-power-loss` | 3723465 | | 22 / never | 16 of 50 | Promise 5 broken twice (20.1 s, 26.7 s); 6,518 expired; 373 MB |
| 7 | the same, `--pace 40` | 56294c6 | | 4.1 / 14.1 | 0 | p99 6.7 s while down; voting again in 76 / 84 s; 278 MB |
| 8 | the same | 1856d7c | | 4.8 / 13.2 | 0 | Voting again in 50 / 64 s; 237 MB. Two hosts were lost for good, so 40 never returned |
| 9 | `full-byzantine` | 3723465 | 7,957 / 18,865 | 20 / 107 | 12 of 25 | 106 convicted; 324 MB |
| 10 | the same, `--pace 40` | 1856d7c | 6,759 / 18,835 | 20 / 100 | 10 of 25 | Promise 5 broken once (20.3 s); 105 convicted; 315 MB |
| 11 | `full-cut-off` | f0cc1ca | | 3.3 / 7.3 with 800 | 0 of 300 with 800 | Promise 5 broken: 62 s |
| 12 | `full-fork` | f0cc1ca | 758 / 1,070 | 7.5 / 391 | 0 | A busy wallet's nonces land on both sides, and wait for each other |
| 13 | `full-cut-off` | 1856d7c | | 3.7 / 7.6 with 800 | 0 of 300 with 800 | Promise 5 broken: 75 s, which is worse |

In no run did a client get a wrong answer, or an honest validator sign conflicting votes. The traces of eight validators from
each of runs 3 to 11, and 13, were replayed against the specification and accepted. Run 12 has none, because the sample fell on twins,
and runs 0 to 2 predate the present rules.

## Why the misses

[The journal](../27-at-full-scale.md) has the evidence.

- **The goal.** The median header arrives after 126 ms and the block is valid after 238, with twenty validators checking it at
  once on eight cores. The two rounds of votes take the other 255.
- **Twice the peak** takes nearly all of the slower hosts' processors. Their validators fall seconds behind, and their clients with them.
- **Power loss at the default pace.** Twenty validators relaying at 200 Mbit/s each overflow their host's link, which drops
  shards. With all relays up the erasure code hides that, and with a third gone it cannot. A pace of 40 ends the drops, and adds about 0.3 s to finality.
- **Returning.** They check every signature of the 30 blocks that they missed, all at once on the same hosts. Meanwhile they refuse
  transfers. The likely cause of the long waits is that a client tries again only after 4 s, holding up a busy wallet's later nonces.
- **Byzantine.** The attackers spoil 40 to 50% of the slots, and the backlog grew for as long as the attack lasted. Much of that may have been
  [proposers checking transfers that they could not use](../31-checking-by-turn.md).
- **Healing.** In run 11 a sampled validator of the 800 finalized again after 21 s. The 400 were 300 blocks behind, which takes
  several round trips of 3.8 s. Asking less often (run 13) cut the traffic to about a third, and made the last of them later.

![399 validators lose power: run 8](reports/08-power-loss-patient.svg)

## Since then

The causes above led to [paced relays and mending](../29-pacing.md), [a new way to catch up](../30-catching-up.md), [a new order for a
proposer's checks](../31-checking-by-turn.md) and [changes to the rules](../28-late-without-an-adversary.md). **None of that has run on
many hosts,** so the table at the top stands. These runs are of real processes on one machine of 32 cores. Each has the seed of the run that failed, which
fixes the traffic but not the stewards.

### The long partition, with 1,200 processes

`full-cut-off` unchanged, seed 1449090678, as twelve hosts on loopback addresses. The kernel's packet filter cut off the 400.

| Run | Commit | 800, for 300 slots | 799, for 10 | Final everywhere after the heal | |
|---|---|---|---|---|---|
| 14 | 40fe74e | no slot missed | nothing final | **25.4 s** | Missed. A new rule split the first slot, and was narrowed |
| 15 | fd8a64d | no slot missed | nothing final | 16.8 s | Met, once |

All 66,000 transfers of each became final, and the eight traces of each were replayed and accepted. Only datagrams were cut, so clients still reached the 400
and waited on them, and the p99 wait with 800 was 21 s. The 400 can fetch most of what they missed from the 401st during the last 40 s before the heal, as in
runs 11 and 13. With that ruled out, the simulator takes 19.4 s. The machine was also saturated at the heal in run 14, and less so in run 15.

### The power loss, on four hosts of twenty

80 validators, of which 26 are killed at the peak for two minutes, which leaves exactly a quorum. Each host is a network namespace with 8 cores, and a link that
the kernel limits to 500 Mbit/s. The pace is the default.

```sh
crates/lab/hosts-on-one-machine.sh target/release/tessel-lab scenarios/outages/third-returns-on-four-hosts 726360874 OUT 4 500 1500
```

Two series, in each of which two commits took turns. All 600,000 transfers of every run became final.

| Commit | Slots missed, of 50 | Wait p99, s | All voting again, s | MB at most | |
|---|---|---|---|---|---|
| fb2a366 | 18, 13, 10 | 129, 83, 72 | 41, 36, 36 | 358 | Promise 5 broken once (27 s) |
| ecf4d0f | 2, 1, 1 | **14.8, 12.4, 12.3** | 40, 40, 40 | 207 | Each lost the slot that began as they were killed, and one also the third |
| ecf4d0f again | 0, 0, 0 | 4.9, 4.9, 4.9 | 44, 48, 44 | 208 | |
| fd8a64d | 0, 0, 0 | 5.0, 4.8, 4.9 | 40, 40, 48 | 207 | |

The collapse reproduces, and is gone. The target of 10 s is met only when no slot is lost at the kill. The simulator gives the same waits as the second row
when that slot's leader is among the dead, which is one time in three. fd8a64d takes 1.5 s off that case there, but none of its three runs drew it, so it may well still miss.
Voting again is no sooner than before, so the 64 s of run 8 should be taken to stand.

### Simulated, with 1,200 validators

`full-byzantine` on 2997213, with a core for each validator, had a p99 wait of 20 s and missed 3 slots of 25. A run of `full-power-loss` on shared links was stopped for want of
memory after 46 of its slots, and has no verdict.
