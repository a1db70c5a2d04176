# Forks and kills on real processes

*First written on 2027-01-04, in 40a181d.*

Every run of these drills so far, the failures too. Each has 16 validators on one 32-core machine, which other work kept at a
load of 50 to 290, and once over 800. That is poor for timing and good for finding faults. The command is
`tessel-lab drill scenarios/GROUP/NAME --out OUT`.

**In no run did an honest validator sign two conflicting messages, and none was accused.**

## Forks

| Scenario | Rules | Final blocks of its own on each side | Convicted | Last honest node had evidence, after the heal |
|---|---|---|---|---|
| `fork-double-vote` | timetable | 291: **failed**, see below | 6 | 27 ms |
| | timetable, after 14cb44f | 351 | 6 | 367 ms |
| | paired slots | 355, in 352 shared slots | 6 | 49 ms |
| `fork-surround-vote` | timetable | 339 | 6 | 96 ms |
| | paired slots | 339, in no shared slot | 6 | 68 ms |
| `fork-after-snapshot` | timetable | at least 150 | 7 | 34 ms |
| | paired slots | 227 | 7 | 90 ms |

Five slots are 2,500 ms here. `fork-stays-halted` passed under both sets of rules.

The first run kept every promise, and failed only because its scenario says what it expects. One side had lost 59 slots. It
looked like the machine's load, and then like too few shards. It was a bug: when two small parts of a body had the same length
and the first had come early, the second was never taken from the proposal (14cb44f).

That run also expected the evidence to show a double vote, and it showed a surround vote. Both are right, since the first pair
of certificates that meet decides. The scenario now asks instead for 300 slots in which both sides finalized.

## Kills

| Scenario | Code | Killed after signing | Promise 5 |
|---|---|---|---|
| `thousand-kills` | timetable | 478 | **Stalled from 177 s to the end** |
| | timetable, with the cap on blocks (0d6379b) | 1,020 | **Stalled from 529 s to the end**, and 3 short gaps |
| | paired slots | 1,047 | **5 gaps** of 2.5 to 7.4 s, where 2.5 s is allowed |
| | 8515e8f | 1,050 | **3 gaps** of 2.7 to 5.3 s. The load reached 38 for each core |
| | 8515e8f, simulated | 1,050 | Held |
| | 40a181d, load 35 to 115, mostly with priority | 1,050 | Held: longest gap 1.4 s |
| `blackouts` | timetable | 1,003 | **34 violations**, and recoveries of up to 21 s, where 10 s is allowed |
| | paired slots | 1,024 | **8 of 64 late**: median 8.9 s, worst 11.7 s |
| | 8515e8f | 1,024 | Held: median 6.8 s, worst 9.97 s |
| | 8515e8f, simulated | 1,024 | Held: worst 7.0 s |
| `rejoin`, 1 s slots | timetable | | **6.2 s** after all were restarted, where 5 s is allowed |
| | 8515e8f | | Held: 2.8 s |
| | 40a181d, load 59 to 111, with priority | | Held: 2.7 s |
| `rejoin` at 4 s slots | timetable | | **184 s** |
| | paired slots | | Held: 11.8 s. (A run between these two was stopped part way, when the rules changed) |
| | 40a181d, load 35 to 115, mostly with priority | | Held: 11.3 s |
| `all-killed` | 40a181d, load 84 to 94, with priority | | Held: 10.9 s |
| `third-killed` | 40a181d, load 99 to 112, mostly with priority | | Held: no slot missed |

**The long stalls had one cause.** The traces of the 184 s one show every validator getting every block. But the first block after
the outage held 5,114 transfers, starved processors took too long over it, and each lost slot made the next block larger: up to
22,183 transfers, checked in 7 s. Capping a block by its proposer's own speed (0d6379b) was not enough for slots of 0.5 s, since
the cap has a floor. It has not recurred since a stalled chain proposes only small blocks (d238e70).

**The late blackouts** came from validators that resumed just after a slot's roll call, so that the slot had no leader (8515e8f).

**`thousand-kills` has kept promise 5 on real processes once, in five runs.** In the gaps that we traced, processes were starting or syncing a
second or more late, with slots of 0.5 s. The simulator passes the same faults, and so did the one run that had
[priority over the machine's other work](runs/drills.md#priority): it missed 27 of 1,280 slots, and never two in a row. So we believe that it
was the load, though the rules were also corrected in between (9ea47ff). We had wrongly assumed that `nice` kept other work out of a drill's way.

The 184 s run also claimed that validator 1 took no snapshot. Its trace shows one: the check had counted the last report of the
process that was being wiped (f020b51).

## Found by reading

- A validator with an old disk waits two slots for the highest justified block before it goes on without it. That wait ran from
  its start, so one that was slow to catch up did not wait at all, and could surround a finalize vote that its disk had lost
  (04c7e25). The test for it in `crates/replica/tests/forks` fails without the fix.
- A restart loaded the body of every proposal since the last final block, however long the stall (12e4485).

## Evidence at full size

`cargo run --release -p tessel-protocol --example large_fork -- FOLDER` makes a fork among 1,200 validators with real signatures.
It names 400 in 3,147 bytes. `tessel verify` took 1.0 to 1.3 s of CPU, nearly all for the genesis, and 1.5 to 2.9 s on the clock at a
load of 100. Checking the proofs of possession one by one, instead of as a batch, takes about 1.9 s of CPU.
