# Simulated runs, and smaller benchmarks

These tables stood in the manual until 1aeeb25c. Each names its commit, and those before 70997b8e are of earlier rules.

## The odds

The promise is five slots (20 s) once more than two thirds are honest and connected, with delays under 2 s. No protocol can
make that certain, since the next leaders may be Byzantine. These are the shares of [simulated runs](simulations.md#the-recovery-table), at 70997b8e, in which the first final block took longer:

| Just under a third of 40 validators are | Late | Longest run | At bc055182, on the same seeds |
|---|---|---|---|
| honest too, or crashed | **none** of 640 | 17.4 s | 1, and 25.2 s |
| Byzantine, on the `world` network | **none** of 80 | 4.5 s | none, and 12.9 s |
| Byzantine, on links of up to 1.9 s | **4%** (10 of 240) | 73.9 s | 39%, and 96.8 s |

These samples are too small to show rare cases: with four beats, one run in 900 was late with nobody Byzantine. They also flatter twenty beats, with which a block is nearly always half final when the trouble ends.
Over the whole next minute on slow links, saboteurs caused a gap of over five slots in **40 of 48** runs, and in 41 at bc055182. With a third crashed, neither had any in 48.
Colluders on `world` can still [make finality late](../B61-colluders-on-slow-links.md) while the timers are long from earlier trouble.

Slow links under attack are the price of this design. The timetable that it replaced was late there in 23% of runs, against a weaker adversary.
These are the odds against the lab's [`sabotage`](../../crates/lab/src/scenario/tactics.rs), which reads honest validators' timers. A better adversary may exist.
Leaders are known in advance, so one that can choose whom to corrupt or to flood does better still.

## The recovery table

`tessel-lab recovery --validators 40 --seeds 20 --first-seed 1610000 --out OUT`, at 70997b8e, on seeds that the rules were not
tuned on. [lab.md](simulations.md#the-rows-of-the-recovery-table) explains the rows. Each cell has the runs over five slots, and then the median and the longest in seconds. The rows of one seed share their leaders, so their failures are not independent.

| Faulty | Network | After `healthy` | After `split` | After `swap` | After `chaos` |
|---|---|---|---|---|---|
| none | `world` | 0 (0.2 / 0.6) | 0 (0.3 / 0.7) | 0 (0.5 / 0.6) | 0 (0.5 / 1.3) |
| none | `third_slow` | 0 (3.8 / 8.8) | 0 (4.1 / 9.6) | 0 (4.5 / 5.8) | 0 (6.0 / 17.4) |
| none | `uniform` | 0 (2.0 / 4.4) | 0 (1.8 / 5.0) | 0 (2.6 / 3.4) | 0 (3.4 / 8.3) |
| none | `fixed` | 0 (5.7 / 9.6) | 0 (6.6 / 11.9) | 0 (5.8 / 6.9) | 0 (9.6 / 13.6) |
| crash | `world` | 0 (0.4 / 1.1) | 0 (0.4 / 1.1) | 0 (0.9 / 1.2) | 0 (0.6 / 3.9) |
| crash | `third_slow` | 0 (5.7 / 9.6) | 0 (5.8 / 11.5) | 0 (7.0 / 9.9) | 0 (8.0 / 12.1) |
| crash | `uniform` | 0 (2.8 / 7.0) | 0 (2.8 / 12.9) | 0 (4.8 / 6.4) | 0 (4.0 / 9.3) |
| crash | `fixed` | 0 (5.7 / 9.7) | 0 (7.2 / 12.2) | 0 (7.4 / 11.6) | 0 (9.4 / 17.1) |
| byzantine | `world` | 0 (0.4 / 1.6) | 0 (0.4 / 1.3) | 0 (0.9 / 4.5) | 0 (0.5 / 1.2) |
| byzantine | `third_slow` | 1 (6.4 / 27.9) | 4 (5.9 / 36.7) | 0 (8.5 / 17.2) | 2 (6.1 / 73.9) |
| byzantine | `uniform` | 0 (3.7 / 10.6) | 0 (3.1 / 18.1) | 0 (4.8 / 7.8) | 0 (3.9 / 14.3) |
| byzantine | `fixed` | 0 (6.9 / 10.7) | 2 (7.9 / 44.5) | 0 (7.3 / 11.1) | 1 (8.0 / 23.8) |

[The journal](../161-recovery-with-twenty-beats.md) has the same table for bc055182. Late runs with no Byzantine validator had [four causes](../B54-late-with-nobody-byzantine.md). On 1.9 s links a block then took 11.4 s to be final and a
skip about 7 s, so five slots held one skip and no second.

## After a restart

A validator that starts [signs nothing until a quorum has answered](../../docs/protocol/starting.md#starting). If the chain needs it, it resumes one round trip later, once they say that they are stalled. If not,
it rejoins after nine rounds. [The results](.) have the times with 1,200.

After a reboot it first listens for those who are unheard: for a slot, or for up to three if a third have rebooted. It has no mirror, and so sits out the round that it finds. It leads none of the next eight either, and says so in its answers to pings, so those of its rounds are skipped as a dead leader's are.
It votes to skip all eight, whoever leads them, since after a power cut of all only colluders would. That then takes two certificates.

A colluder who helps to skip every round, and to justify none, can keep a needed starter out for the two slots that make a stall.
[The entry vote's page](../85-the-entry-vote.md) has the figures for restarts under the present rules.

Validators that the quorum needs, and that are 20 minutes behind on links of 1.9 s, can be late [if half the signers are silent](../74-trusted-checkpoints.md#far-behind). `scenarios/outages/far-behind` has none silent and processors ten times slower than ours, and took 12.5 to 16.6 s on six seeds with four beats. With twenty [it is late](../B275-thousands-of-blocks-behind.md).
Those that are seven minutes behind at the peak are [in time](../B52-seven-minutes-behind.md). On links of 1.9 s some are late with nobody Byzantine: a third that is needed on lossy links, and those on thin links or crowded hosts ([B58](../B58-twenty-minutes-behind.md)).

## Late in random scenarios

`tessel-lab explore --seeds K --first-seed S`, on seeds that had never been run. None gave a false receipt, lost a final block or forked with under a third.

| Commit | Seeds | Failed a check | Held up for over five slots by Byzantine validators, which is counted and does not fail |
|---|---|---|---|
| d4218b5 | 20,000 from 51000000 | 24. One was two old disks that signed twice, and 13 were transfers that waited for [a needed starter](../78-the-round-that-a-resumer-finds.md). They led to the present rules for starting, and to [changes in four checks](../changed-tests.md) | 59 |
| dbc0e47 | 6,000 from 53000000 | 53004238: colluders took 533 ms of a core ahead of a shard, and the bound is 500 | 5 |
| 86e8010 | 6,000 from 54000000 | 54000246: the same, 900 ms. And 54002277, where the check was wrong | 7 |
| d2da58e | 6,000 from 55000000 | None | 9 |
| d2da58e | 1,000 from 86000000 | 86000406: the same, 683 ms | |
| 92199bc5, 70997b8e | 500 each, from 161000000 | 3, in which [a leader and its deputy both proposed](../B325-a-returning-leader-and-its-deputy.md) | 2 |

The three with colluders' work were [honest peers in debt](../B60-honest-peers-in-debt.md), and pass now that each lane has its own accounts. A later one, with 511 ms, passes too. A backlog of about 100 of one honest peer's transfers, shards or requests can still wait longer.

## The wait, by case

The scenarios in `scenarios/rounds`, simulated once each at d2da58e with the fresh seed 9006. Most have 40 validators. `peak-` is 3,000 transfers a second for ten minutes with a third
Byzantine, `hour-` the same at light load for an hour, and `third-slow-` that with another third honest on links of 1.9 s. Waits are in seconds, and the target is for the p99 unless it says otherwise.

| Scenario | p50 | p99 | Longest | Not paid | Target | |
|---|---|---|---|---|---|---|
| `double` | 1.2 | 1.8 | 2.0 |  | 3 |  |
| `healthy` | 1.1 | 1.6 | 1.9 |  | 1.8 |  |
| `hour-capture` | 2.7 | 10.3 | 16.7 |  | all in 60 |  |
| `hour-mutate` | 1.3 | 3.5 | 6.7 |  | all in 60 |  |
| `hour-sabotage` | 2.8 | 10.3 | 16.9 |  | all in 60 |  |
| `hour-snare` | 2.3 | 8.1 | 15.7 |  | all in 60 |  |
| `hour-starve` | 2.1 | 5.8 | 8.7 |  | all in 60 |  |
| `links-1000` | 8.4 | 10.0 | 10.1 |  | 10 |  |
| `links-1900` | 15.8 | 19.0 | 19.1 |  | 19 |  |
| `links-1900-peak` | 17.2 | 20.9 | 22.4 |  |  |  |
| `links-3000` | 24.8 | 29.9 | 30.2 | 6 | 30 |  |
| `links-500` | 4.2 | 5.0 | 5.1 |  | 5 |  |
| `needed-restart` | 21.5 | 44.5 | 46.8 | 2 |  |  |
| `one-block` | 3.1 | 5.1 | 5.3 |  | 5 | **missed** |
| `peak-capture` | 5.2 | 18.2 | 23.1 |  | 12 | **missed** |
| `peak-censor` | 2.5 | 6.9 | 9.6 |  | 7 |  |
| `peak-mutate` | 1.6 | 3.9 | 7.4 |  | 12 |  |
| `peak-sabotage` | 9.8 | 24.3 | 34.2 |  | 12 | **missed** |
| `peak-snare` | 3.4 | 11.1 | 13.8 |  | 12 |  |
| `peak-starve` | 2.8 | 7.8 | 11.0 |  | 12 |  |
| `third-down` | 1.4 | 2.6 | 4.3 |  | 3 |  |
| `third-down-lossy` | 2.5 | 4.6 | 6.4 |  | 6 |  |
| `third-down-skewed` | 1.6 | 4.2 | 5.8 |  | 6 |  |
| `third-frozen` | 1.5 | 2.9 | 4.9 |  | 3 |  |
| `third-in-waves` | 1.2 | 2.5 | 4.1 |  | 3 |  |
| `third-slow-capture` | 35.9 | 253.7 | 291.9 | 81 | all in 240 | **missed** |
| `third-slow-mutate` | 14.4 | 68.2 | 87.6 | 2 | all in 240 |  |
| `third-slow-sabotage` | 27.1 | 112.6 | 133.4 | 47 | all in 240 |  |
| `third-slow-snare` | 42.7 | 281.1 | 341.5 | 108 | all in 240 | **missed** |
| `third-slow-starve` | 14.0 | 39.2 | 55.8 |  | all in 240 |  |

The `third-slow-` runs also go for over five slots with nothing final, many times. One seed says little under attack: at d4218b5, with seed 9003, `peak-sabotage` took 18.4 s, and `third-frozen` and `third-down-lossy` missed, with 3.4 and 6.8. In the one case that we looked at, a transfer that was not paid had been refused for 8 s, which is
how long the lab's client tries while a wallet's funds are on their way.

## Slow and lossy links

- In a hurry a block is final five hops after its proposal, which is 9.5 s on links of 1.9 s, and within three slots of its beat at light load.
  A leader with a backlog dates its block at the end of the slot before, if that slot has room left.
- For that reason, a report's `missed_slots` can hide a gap of up to two slots. The waits show it.
- A probe whose answers take over 8 s never completes, and the hop then stays at 2.2 s. Nothing slower than 6 s a hop has been tried.
- Timers allow a slot for executing a block, and no more. After a stall at the peak, simulated processors ten times slower than ours kept every promise. **At twenty times they did not:**
  a block of 1 MB then takes over a slot, and nothing was final for 32 s. Leaders now size their blocks by their own speed, and no block waits for transfers to be checked. That [mended it on five seeds of five, at forty times too](../B59-blocks-too-large-for-their-leader.md).
- **Overloaded hosts can skip live leaders,** round after round. [One run with 1,200](../83-overloaded-hosts.md#a-backlog-that-did-not-drain) had nothing final for 23 s, with nobody Byzantine. [B50](../B50-transfers-make-leaders-deaf.md) and [B51](../B51-forwarding-in-a-stall.md) had the same signs and are mended, but that run has not been made again.
- If a whole quorum [believes clocks that are ahead](../../docs/operate/runbook.md#the-clock) and finalizes a block, the chain stays ahead once they are put right. It then makes a block in every beat and a half at most (L4), until they have caught up.

The journal has [the comparison with the other design](../52-rounds-or-windows.md), and [how the timers were chosen](../55-timers.md).

## Random scenarios

`explore` draws scenarios of 1 to 19 validators: overlapping faults of every kind, adversaries, forks, and clients that
repeat, double-spend, overdraw and forge. Three seeds in four also [shrink the limits](../35-getting-unstuck.md) of catching up,
and may be late if they recover and are on time with the real ones. A quorum is back 16 slots before the end. Where it would draw `sabotage`, `stall` or `hide_certificates`, it runs `snare`. It counts the faults injected and
the rare branches reached, and saves each scenario that fails for `sim` to replay. A quarter of the scenarios have followers or clients of the feed,
and one in 16 has a `private_branch` in place of its own adversaries.

Three options draw one story each in place of all that, with sizes, times and steps by seed. `--blackouts` cuts a quorum's power between its votes for a block and its syncs,
after a run of skips or a hidden certificate. `--strays` hides a fork behind stray and far-ahead blocks. They find B20, B31 and B32 with the fixes taken out.
`--changes` has any kind of scenario change its parameters once or twice, half of the time from version 3. It rehearses the run to find the closing block, and moves a fault there.
`--epochs` gives any kind of scenario epochs of a few slots, and aims a fault of every other one at a closing block. The checker then compares signatures epoch by epoch, and requires that nobody enters an epoch early,
signs in one that it has left, or distrusts an honest peer.

`--images` brings exact images of old disks back in a stall, beside liars, so that together they are just under a third. Of 300 seeds, 106 fail
if nobody sits out, and 26 if no vote waits for its source to be held (B2).

It keeps to what the promises assume. Fewer than a third of the validators lie or lose a disk, forks aside, and at most
half have clocks that are far off: if most clocks jump ahead together and are believed, the chain follows them, and every transfer
of the run expires. A run in which Byzantine validators hold finality up for over five slots is counted, and fails
only if the chain does not go on afterwards. Safety is tested with any number of wrong clocks as well. In one seed of eight
a clock creeps away and back, and in half of those for up to four minutes, after which its owner must vote again.

**Seeds 51,000,000 to 51,019,999,** run at d4218b5, covered 762,000 slots, 4.7 million transfers and 531 forks. [liveness.md](simulations.md#late-in-random-scenarios) has those that failed, and the later runs.

Faults injected: `clock_skew` 107,435, `delay` 16,802, `heal` 14,183, `kill` 18,326, `mute` 8,140, `partition` 14,183, `pause` 4,123,
`power_loss` 12,663, `restart` 27,965, `restore_disk` 2,794, `resume` 4,123, `slow_disk` 10,884, `slow_jobs` 8,088, `snapshot_disk` 2,794, `wipe` 854.

| The rarest branches, at an honest node or client | Times | | Times |
|---|---|---|---|
| A feed proves a fork by a search | 98 | Proves a fork by surround votes | 1,406 |
| A feed proves a fork | 192 | Finds its record to be behind | 2,016 |
| Waits for want of a record | 223 | Crash that loses a write of the store | 2,102 |
| A follower takes up a snapshot | 392 | Crash after a write, before its notice | 2,140 |
| Waits because its record is behind | 1,011 | Proves a fork by double votes | 2,752 |
| A follower holds proof of a fork | 1,072 | Power cut that tears the signing record | 4,325 |
| Starts with no record | 1,247 | Crash that loses a snapshot | 4,950 |

[The journal](../22-simulator.md) has the bugs that the search found, and those that were planted to test it.

The tests run 500 seeds, and every seed whose failure was mended. All pass, though a change to the genesis draws a seed other leaders. The [last five to fail](../28-late-without-an-adversary.md) broke promise 5
with no adversary, and were mended with these same seeds at hand. Cases like them [can still be late](simulations.md#late-in-random-scenarios).

## The store

The first three were measured on an idle virtual machine with 32 cores and ext4, and [entry 118](../118-figures-from-an-idle-machine.md) has every run.
The rest had three or four cores of one whose disk and processors were shared with other work. On such a disk writes take far longer: see [entry 89](../89-an-append-only-log.md).

| What | Figure | Method |
|---|---|---|
| Bytes written for each transfer, by the store | 103 | `cargo bench -p tessel-store --bench peak -- 4096 2048`: blocks of 3,000 transfers among 400,000 wallets |
| A write that a vote waits for: median, p99.9, longest | 0.6, 7.4 and 17 ms | The same run, which ends before an era is pruned. A bare sync took 0.5 to 0.7 ms at p99.9 meanwhile |
| A synced append while the index fills with no pause, p99.9 | 9.4 to 9.9 ms | `cargo bench -p tessel-store --bench index -- FOLDER 300000000`, twice |
| Bytes written for each transfer by a whole validator, with its signer and its first snapshot | 130 | `write_bytes` of a devnet of one, under `tessel-lab load` for 280 s |
| An old block's header and certificates, among 1,200 validators | 462 bytes | `cargo bench -p tessel-store --bench year` |
| Opening a store with the packs and eras of a year at five blocks a second | 37 ms | The same benchmark, with one block in each file, and the page cache warm. Loading the accounts comes on top |
| Two billion entries in the index, with no pause | 6 minutes and 76 MB of memory. 12 bytes written for each, or 9 with pruning | `cargo bench -p tessel-store --bench index -- FOLDER 2000000000`, and `518000000` after that to prune. [Entry 92](../92-an-index-of-sorted-runs.md) has every run |
| A look-up among those, median | 0.2 ms | The same benchmark, with the page cache warm |
| Migrating 203,000 blocks with 9 million transfers, in 860 MB | 13 s, and 11 s more until all are indexed | One run: see [entry 93](../93-migrating-without-parsing.md) |

`cargo test -p tessel-store --test campaigns` flips 5,000 bits, and causes over 1,000 power cuts, kills, full disks and failed calls, on a disk in memory. `SEED=N` draws others.

## Payrolls and statements

These are from eight cores of a shared virtual machine, over loopback, with the page cache warm. Entries [149](../149-keeping-each-accounts-transfers.md) and [151](../151-paying-a-file-once.md) have every run.

| What | Time | Method |
|---|---|---|
| `tessel pay`, 100 rows | 0.2 s | A devnet of four |
| 50,000 rows | 2.5 to 3.1 s | The same |
| `tessel history`, 4 entries; 300,000 | 0.03 s; 4.6 s | The same |
| The Rust client, 1,000 entries in as many blocks | 0.4 to 0.8 s | `cargo bench -p tessel-node --bench statements -- 2600`: 1,200 validators, 400,000 accounts, and 2,000 transfers in each block |
| The same entries over HTTP, unverified, as pages or CSV | 0.3 to 0.5 s | That benchmark's node with 1,400 blocks, on busy cores |
| The same by `tessel history` | 1.7 to 2.5 s | The same. Every command first takes 0.9 s to check a genesis of 1,200 |

An old balance takes 0.2 to 0.3 s among 400,000 accounts, and a statement needs up to two. That time grows with the number of accounts.

## The SDK

These are from [speed.drill.ts](../../sdk/test/speed.drill.ts), on 8 cores of a shared server. The first four have 1,200 validators, and the others a devnet of four on the same cores.

| Work | Takes |
|---|---|
| The first check of a genesis | 1.8 s, or 4.3 s on 2 cores |
| A receipt | 2 ms |
| Catching up on empty blocks | 280 blocks a second, or 210 on one core |
| Catching up on full blocks | 70,000 transfers a second |
| A history of 1,000 transfers in as many blocks | 0.6 s |
| 50,000 orders through the queue | 14 to 17 s, and 600 MB |

None of them held the event loop for over 75 ms. The offline verifiers, `loadChain` and `new Chain` are synchronous. If you bundle for Node.js, leave this package external, since it has a native module and starts threads from a file of its own.

`cargo xtask sdk` runs the tests: against the pinned vectors, against nodes that lie, and against a running chain.

## The bridge's gas

With 1,200 validators, on anvil under the rules of Osaka. Each figure is a whole transaction with its calldata. `cargo xtask bridge` prints them.

| | Gas | Limit |
|---|---|---|
| Accept a block that all signed | 322,000 | 1,500,000 |
| The same with 400 absent, by where they are in the bitmap | 803,000 to 971,000 | 1,500,000 |
| The worst of those, final through 24 descendants | 1,241,000 | 1,500,000 |
| Accept the parent of an accepted block | 97,000 | 1,500,000 |
| Vouch for a block, with two signatures | 49,400 | Counted with its block |
| Pay a deposit with the longest path, from a new sender to a new holder | 99,500 | 100,000 |
| The same, between two who have done it before | 65,300 | 100,000 |
| The same, for the bridge's first deposit ever | 116,600 | Counted with its block |
| Register | 46,000 | |
| Freeze, with the worst bitmaps | 1,732,000 | |
| Deploy: the contract, and 19 pages of keys of at most 15 million each | 3,770,000 + 279,100,000 | |

Each descendant adds 11,000. A block that is final only through more than 24 takes a further transaction for each 24, and beyond about 35 their sum is over the limit. Later blocks of the same run then take one each.

## The outage scenarios, and which broke a promise

Validators are killed or cut off, and must catch up.

| Scenario | Promises | What happens |
|---|---|---|
| [third-killed](../../scenarios/outages/third-killed) | 3, 5 | Five of 16 die at the peak, and return |
| [all-killed](../../scenarios/outages/all-killed) | 1, 3, 4, 5 | Everyone dies in the middle of a vote, and earlier receipts stay true |
| [no-quorum](../../scenarios/outages/no-quorum) | 1, 5 | Two partitions in which no side has a quorum |
| [third-returns](../../scenarios/outages/third-returns) | 5 | `full-power-loss` for one machine |
| [third-returns-on-four-hosts](../../scenarios/outages/third-returns-on-four-hosts) | 5 | The same on four hosts, with 20 validators on each |
| [far-behind-thin](../../scenarios/outages/far-behind-thin) | 5, **broken** | A third is 300 slots behind, and returns on slow links of 8 Mbit/s (B58). Simulator |
| [far-behind-needed](../../scenarios/outages/far-behind-needed), [far-behind-lossy](../../scenarios/outages/far-behind-lossy) | 5, **broken** by the second | Those who are 300 slots behind are needed, since others have crashed. The second loses 5% (B58). Simulator |
| [far-behind-busy](../../scenarios/outages/far-behind-busy) | 5 | `far-behind-needed` with so many transfers that they must all fetch the state. Simulator |
| [far-behind-busy-lossy](../../scenarios/outages/far-behind-busy-lossy) | 5, **broken** | The same with 5% lost ([B58](../B58-twenty-minutes-behind.md)). Simulator |
| [far-behind-crowded](../../scenarios/outages/far-behind-crowded) | 5, **broken** | `full-cut-off` on processors as short as its hosts' (B58). Simulator |
| [far-behind](../../scenarios/outages/far-behind) | 5, **broken** with twenty beats | A third is 300 slots behind, and returns on links of 1.9 s ([B275](../B275-thousands-of-blocks-behind.md)) |
| [lossy-catch-up](../../scenarios/outages/lossy-catch-up) | 5 | A wiped validator catches up through 30% loss |
| [bare](../../scenarios/outages/bare) | 5 | Some 400 blocks become final at once (findings 6 and 7). Simulator |
| [no-snapshot](../../scenarios/outages/no-snapshot) | 5 | The power fails between a block and its snapshot (finding 8). Simulator |
| [lost-block](../../scenarios/outages/lost-block) | 5 | After many skipped rounds, a power cut leaves a justified block with nobody. It did so with seed 436 at 1f00fe2, and its test now aims the cut itself. Simulator |
| [clocks-ahead](../../scenarios/outages/clocks-ahead) | 5 | A quorum's clocks are a day ahead for five seconds ([B40](../B40-clocks-a-day-ahead.md)) |
| [crowded-stall](../../scenarios/outages/crowded-stall) | 5 | Over a third of 600 return together in a stall, on one crowded machine. Drill |
| [crowded-stall-1200](../../scenarios/outages/crowded-stall-1200) | 5, **broken** | The same with 1,200 ([B63](../B63-a-crowded-return.md)). Drill |

## The rows of the recovery table

`recovery` measures the time from the network settling until every honest validator has finalized a block higher than any
that was final before, for 48 combinations. Each run is also checked against
all the other promises.

| | Values |
|---|---|
| `--before`, for about 18 s | `healthy`; `split` (no side had a quorum); `swap` (a third was cut off, and is needed now); `chaos` (a new partition every 0.1 to 3 s, with up to 60% loss) |
| `--faulty`, from then on | `none`; `crash` (just under a third); `byzantine` (as many, with `sabotage`, on links with no delay at all) |
| `--network`, from then on | `world`; `third_slow` (a third on 1.9 s links); `uniform` (0 to 1.9 s for each datagram); `fixed` (1.9 s) |

Those options pick rows, and `--adversary` and `--tactics` another attack. Clients send 10 transfers a second, so that blocks travel as shards. `recovery.json` lists each
row's slowest seeds, and `--first-seed S --seeds 1 --scenarios` writes such a run as a scenario for `sim --seed S`. The
command fails if a run breaks another promise, or has not recovered after two minutes. `RAYON_NUM_THREADS` limits its threads.
