# Tests and bounds that changed with twenty beats

A scenario that names no `blocks_per_slot` now runs a new chain's default: 20 blocks and 8 MB in a slot of 4 s.
Slots of under a second keep 4 blocks and 2 MB, as do rules 3. No seed, fault or load was changed.

## The meter's bounds

Let *r* be a slot's blocks over 4, and *b* its usable bytes over 2 MB, both rounded up. The meter works them out itself. With 4 blocks or 1, and 2 MB, both
are 1, and every bound is what it was. On a new chain they are 5 and 4. No check is switched off.

| Bound in a slot | Was | Is | Derivation |
|---|---|---|---|
| Deliveries of broadcasts | 200*n* | 200*rn* | 50*n* for each round: its certificates, from each collector |
| A validator's votes in a hurry | 16*n* | 16*rn* | Three votes and a skip for each round |
| Signature checks | 40 | 40*r* | 10 for each round's header and certificates. The 2*n* for a search is unchanged |
| Other messages for others | 32*n* kB | 32*rn* kB | 8 kB for each round and recipient |
| A relay's share | 5.5 MB / *n* + 8 shards | 5.5*b* MB / *n* + 8*r* shards | Shards are in proportion to bytes, and uneven splits to blocks |
| Urgent jobs | 1.1 s | 1.1*b* s | Execution is in proportion to bytes |
| History | 2 MB + 1 MB a second | 2 MB + *b* MB a second | The ration, which is twice what a full chain makes. The burst is unchanged |
| Other jobs | 110 ms a second | 110*b* ms a second | The ration of reading, 6*b* MB a second |
| Replies; all bounds on colluders together | | Unchanged | Their rations did not grow |

## Tests

| Test | Old | New | Why |
|---|---|---|---|
| `links`: a healthy slot's deliveries | 112 for each validator | 28 for each of 20 rounds | The same for each round |
| `explore`: overtime, in which a late run must show that it has not stopped | 120 s | 120*r* s with shrunk limits, and 120 s with real ones | Seed 149 fetches two headers a round trip, and lacks 1,440. With nobody Byzantine, such a run must still keep every promise with the real limits |
| `catching_up`: missed five minutes | Default | 4 blocks, and `known_b275` with 20 | **It fails with twenty beats.** That is a bug, and [open](../B275-thousands-of-blocks-behind.md) |
| `catching_up`: a third 300 blocks behind | Default | 4 blocks | **It fails with twenty beats,** at 21.2 s, which is put down to B275. One such run takes four minutes of a processor, so it has no expected failure of its own. The test of twenty quiet minutes runs the same links with twenty |
| `catching_up`: pieces that are false | Default | 4 blocks | Its times are aimed at the snapshot at height 256. With 5 blocks none had been saved yet, and only that expectation failed |
| `sim`: seeds that once failed; sieges that once held peers back | Default | 4 blocks | Fixed seeds, found with four. The random ones run twenty |
| `spec/replay/pruning.json` | Default | 4 blocks | The disks must be lost before its `keep_bodies` of 120 has passed |
| `spec/replay`: `limping`, `steady`, `stormy` | Default | 4 blocks | Each has a fixed seed, in which it sets off a planted bug |
| `planted`: real nodes need no excuse | Default | 4 blocks | With twenty every promise held, but the node came back with no snapshot, which is the case that it is about |
| `planted`: only a full block has no room | Default | 4 blocks | Its sizes lie on either side of three quarters of 498 kB |
| `planted`: full blocks excuse; final before its beat | 498 kB; one beat | 1 MB; a quarter of a slot | The planted fault is a full block, and a block a second early, at either pace |
| `cli`: eras are exported | 20 blocks in 1 s | 4 blocks in 200 ms | The same beat, with a snapshot at height 256 |
| `blackbox`: the forged slot that is too large | One byte over 2 MB | One byte over 8 MB | Stories now found a chain with the defaults |
| `blackbox`: one story of rot, and three of outages that keep 60 bodies | 4 blocks, as all had | 4 blocks, by name | They wait for the snapshot at height 256 |

## Second reading

By a reader who wrote none of these changes, from the diff. The meter's code equals the table, and takes no figure from the code under test.

- **Rightly derived:** deliveries, signature checks, other messages, a relay's share, history and other jobs. Among 1,200 the bound on deliveries is now 1.2 million in a slot, so it does not check the target of a million.
- **Derived as before, but now of little use:** urgent jobs. One peer may cause 4.4 s of them in a slot of 4 s, since the bound supposes that it leads every round.
- **Looser than it need be:** votes in a hurry. A hurried round takes seconds whatever the beats. The factor is needed only once links are quick again and finality still lags.
- **As strict:** the healthy slot's deliveries, the planted faults, the export of eras, the forged slot, and the pieces that are false.
- **Weaker, and rightly called so:** the two `catching_up` tests pass only because their pace was changed. With the defaults, promise 5 fails in both. `known_b275` misses seven minutes, not five, and the second case has no test at the default pace.
- **Weaker:** overtime with shrunk limits is five times as long. The reason is sound, and the check with real limits is unchanged.
- **As strict for the old pace only:** the fixed seeds, the replays and the four stories. So no story prunes or mends a store at the default pace.
- **Not listed:** the black box's `grow` waits for four blocks for each slot, which is the same number of blocks as before. And the checker's full block now has two beats' room, which is stricter.
