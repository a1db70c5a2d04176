# What a lying third can do to lanes

2027-01-10.

## The problem

[Lanes](401-lanes.md) were tested only against liars that did not aim at them. So their code was read as an attacker would read it, and the lab got fifteen behaviours that do aim at them. `mutate` now alters and invents their messages too.
No way was found to get a vote for a false signature, or for a result that differs from checking the body whole. Two behaviours lose transfers, and three more make the p99 over ten times longer.

## The runs

All are simulated, on `world`, with seed 1, and **each was run once**. They are of the first version of lanes, just before b34e771b. Every third validator lies, which gave 5 of 15 packers among 40, and 4 of 16 among 100.
The load is 1,000 a second with `slot_bytes` of 4,000,000: for 20 s and a drain of 50 s among 40, and for 10 s and a drain of 14 s among 100.

Waits are p50 / p99 in seconds. They include the liars' own clients, which explains some of the tail under `stuff_lane` and `forge_batches`.
Blocks are those that honest validators proposed under load, after how many of them never became final. Mbit/s is what honest validators sent, as the mean and the most, with 80 bytes added to each message.

| Behaviour | What it does | Wait among 40 | Blocks lost | Mbit/s | Wait among 100 | Blocks lost | Mbit/s | Broken |
|---|---|---|---|---|---|---|---|---|
| None | | 0.59 / 0.83 | 1 of 69 | 2.6, 3.3 | 0.59 / 0.84 | 1 of 34 | 2.1, 5.0 | |
| `detain_parcels` | Claims to be near, and says that each parcel is queued | 2.3 / never | 1 of 72 | 2.2, 3.1 | 4.6 / never | 1 of 34 | 1.3, 4.3 | **`NotLost`:** 35% and 47% unpaid. `Inclusion` among 40 |
| `jam_lanes` | Swallows parcels, and spreads one shard of many batches | 2.5 / never | 2 of 62 | 2.6, 3.8 | 3.6 / never | 1 of 34 | 1.8, 4.8 | **`NotLost`:** 23% and 38% unpaid. `Inclusion` among 40 |
| `swallow_parcels` | Claims to be near, and says that each parcel is packed | 0.58 / 10.7 | 1 of 72 | 2.7, 4.2 | 0.67 / 8.8 | 1 of 34 | 1.9, 4.9 | |
| `delay_batches` | Claims to be near, and spreads a second late | 0.81 / 2.7 | 1 of 55 | 2.4, 4.0 | 1.5 / 1.8 | 1 of 34 | 1.7, 4.7 | |
| `split_batches` | Signs another version for half | 0.79 / 1.4 | 2 of 55 | 2.3, 4.2 | 0.82 / 1.4 | 1 of 27 | 1.8, 4.8 | |
| `feed_leaders` | Sends batches only to the next three leaders | 1.0 / 1.6 | 1 of 33 | 2.0, 2.9 | 1.0 / 1.5 | 1 of 18 | 1.4, 4.4 | |
| `poison_voters` | The same, and a forged version to the rest | 1.1 / 3.1 | 1 of 47 | 2.4, 4.1 | 1.1 / 2.7 | 2 of 23 | 1.6, 4.5 | |
| `stuff_lane` | Fills its quota with transfers that cannot run | 0.60 / 3.3 | 1 of 59 | 9.0, 10.7 | 0.58 / 2.2 | 0 of 34 | 7.4, 10.0 | |
| `forge_batches` | The same with false signatures, and keeps starting again | 0.58 / 3.2 | 1 of 64 | 9.1, 11.0 | 0.57 / 1.7 | 1 of 34 | 7.5, 10.0 | |
| `bad_relay` | Drops or alters shards, and denies all loss | 0.73 / 1.1 | 1 of 53 | 3.2, 4.4 | 0.83 / 1.5 | 1 of 22 | 2.7, 6.7 | |
| `cry_loss` | Greets with a loss of everything | 0.55 / 0.80 | 1 of 72 | 4.4, 6.0 | 0.57 / 0.82 | 1 of 34 | 3.9, 10.1 | |
| `cite_phantoms` | Cites 512 batches that do not exist | 1.5 / 3.3 | 1 of 28 | 5.5, 6.4 | 1.2 / 2.3 | 1 of 16 | 4.0, 6.9 | |
| `split_outlines` | Sends three different outlines | 0.98 / 2.2 | 1 of 39 | 2.7, 3.6 | 0.97 / 2.1 | 1 of 19 | 2.0, 4.9 | |
| `flood_parcels` | Offers packers junk at the highest bid | 0.58 / 0.82 | 0 of 61 | 5.8, 7.1 | Not finished in 60 s | | | |
| `flood_repairs` | Asks two validators for whole batches | 0.56 / 0.80 | 1 of 72 | 3.6, 27.7 | 0.57 / 0.82 | 1 of 34 | 3.2, 80.8 | |

At 1,000 a second a body is cheap to fetch, which hides the harm of batches that voters lack. These are among 40 at 10,000 a second for 8 s, with `slot_bytes` of 8,000,000:

| Behaviour | Wait | Blocks lost | Mbit/s |
|---|---|---|---|
| None | 0.61 / 0.86 | 1 of 22 | 11.9, 19.7 |
| `poison_voters` | **13.5 / 41** | 2 of 6 | 6.1, 13.0 |
| `split_batches` | **1.7 / 17.7** | 1 of 15 | 7.5, 14.2 |
| `flood_parcels` | 0.63 / 1.02 | 1 of 24 | 15.8, 22.3 |

With a drain of 50 s the two in bold paid everything and broke no promise. With one of 10 s, transfers expired first, and both broke `NotLost`.

## The causes

These come from reading the code beside the runs. No run has isolated one by mending it.

- **A node believes what a packer says of itself.** The packer chooses the time that it echoes, so it can be 0 ms from everyone. A parcel that is said to be queued is neither a miss nor blamed, and returns to the same packer for ever. See also [B1400](B1400-a-packers-word.md).
  A node that packs prefers itself, so one such liar among 16 did no harm.
- **Liars decide whether the lanes are crowded.** One shard counts as a whole unpaid batch, and two lanes may hold three quarters of the window. A crowded node blames no packer.
- **A leader cites what only it may hold, and an outline does not say which version.** Voters then wait 800 ms or build a wrong body, and fetch and check the whole. Nothing closes the lane, so the next honest leader does the same.
- **Each peer has an allowance for repair, and nothing bounds their sum.** Among 1,200 a third could draw about 175 Mbit/s from one validator. That figure is calculated.
- **A relay passes a shard on unchecked, to a group that the packer names,** even after that packer's lane is closed.

Reading alone found that a voter could end a body early, at a long transfer that could not run, because its limit is the length of the leader's body. `append` now judges the length last.

## Wrong guesses, and what is not shown

Junk at the highest bid was expected to starve honest lanes, and cost only a third more bytes. Equivocation was first ranked as mild, from the runs at light load.

No behaviour yet has a leader and a packer collude. By the code, cited batches pass a lane's quota, height and turn, so that is the next thing to try. The simulator has no receiving thread, so it cannot show what a flood of the lanes' messages costs a real node's votes.

## After the first mends

A packer's echo must now match a greeting, a parcel that stays queued is blamed, and no lane counts for more than its window. The same runs among 40 then broke no promise:

| Behaviour | Wait before | After |
|---|---|---|
| `detain_parcels` | 2.3 / never | 0.58 / 7.7 |
| `jam_lanes` | 2.5 / never | 0.59 / 6.0 |
| `swallow_parcels` | 0.58 / 10.7 | 0.57 / 4.0 |

**`jam_lanes` still broke `NotLost`** among 25, at 300 a second for 8 s with a drain of 24 s. With seed 1, 406 of 2,400 went unpaid, with seed 4 the p99 was 20 s, and four other seeds gave 2.4 to 4.8 s.
Six lying lanes still added up to a crowd (B1402). So blame now goes by what liars cannot have for nothing: a transfer that was next in line is lost if a later final block had room, however crowded the lanes seem.
Six seeds then kept every promise, with a p99 of 2.4 to 11.9 s. Without "next in line", a payroll's transfers were taken for lost while they waited for their predecessors, and it took 6.1 s for 5.3.

`crates/lab/tests/hostile_lanes.rs` runs all fifteen, and `explore --lanes` draws them. Before the mends and without `detain_parcels`, 150 of its seeds broke one promise, which was the simulator's fault:
it charged for an outline by the length that a liar claimed.

## From reading the mends

- A packer can guess the time of a greeting that it has yet to receive, since one wrong guess costs it only that greeting. A random token would close that.
- Liars can use up the common allowance for repairs, and so deny them to honest peers.
- Lane messages have no share for each peer, and run on the thread that also receives votes.
- A block runs batches by the height that their packer claims, so liars can go first in a full block.
