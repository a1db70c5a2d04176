# 112. What nodes still need for epochs

2027-01-08.

The formats ([110](110-version-4.md)) and the verifiers ([111](111-verifying-handovers.md)) are ready for a handover. No node can make one. This lists the rest, for handovers between
equal sets. It comes from reading the code, and none of it has been tried. E1 to E7 are the rules that it builds.

| Rule | Says | State |
|---|---|---|
| E1 | Statements are signed over the origin's hash | Done, in `Chain::message` |
| E2 | The first block that is `epoch_slots` after the origin closes the epoch, and commits to terms that follow from its state | Only its form is checked |
| E3 | Its descendants trail: flagged, empty, and never reported | Verifiers and `Header::extends` have it. Nodes do not |
| E4 | A node syncs the handover before it signs in the new epoch, and never signs in the old one again | `Chain::after` verifies one |
| E5 | It signs at once, with blank marks, if the origin or an ancestor met a challenge of this run. Otherwise it starts by L12 | Not begun |
| E6 | The record names its epoch, its origin, and a block that met one of its challenges | Not begun |
| E7 | A message from an older epoch is answered with that epoch's handover | Not begun |

## What is there to build on

A `Chain` is a chain in one epoch. `chain.after(&handover)` gives the next, and `chain.epoch()` has the origin's checkpoint, height, state and beat. `Header::is_well_formed`, `extends`, `Chain::beat_of(None)` and
`Execution::start` already take `None` for the origin, and not for the genesis. `fixture::{terms, handover, in_role}` make handovers for tests.

**The one switch** is `Header::follows_rules`, with `Chain::extension`, which says what a leader writes. Both must come to take the parent and the executed state. Until they change, no validator votes for a closing block,
so everything below can land first, and be tested with made-up handovers.

## Decide first

1. **Which rules close an epoch.** Rules 4 promise `epoch_slots` 0, and every verifier enforces that. Timed epochs are so rules 5. `Genesis::parameters`, the SDK's `firstEpoch` and the black box's `GENESIS` take only 4 in a genesis,
   and must take 5 if chains are to be founded with it. Terms may name any rules from 4 on, so **a node must stop at a handover to rules that it lacks.** Nothing checks that yet.
2. **How rules 3 and 4 close.** By a closing block whose body holds signals from five sixths. That needs the first operation, and a new `Statement` variant, which may be appended. In an epoch of rules 3, that block has a header of version 4 and shards of version 3. `Proposal::verify` refuses such a header today: it must come to take it, while `Offence::verify` goes on refusing it ([111](111-verifying-handovers.md)).
3. **One replica or two.** The simplest sound way is to build a new replica's voting parts on the new `Chain`, as a start does, and to carry the pool, the timers and the peers over. `Arc<Chain>` is held in `Consensus`, `Context`, `Job`, `Assembler`,
   `Mending`, `Signer`, `Directory`, the node's handle, attendance, log, peers and upstreams, and the client's `Verifier`. A job that is under way holds the old one, so its outcome must name its epoch.

## The parts

| Part | Needs |
|---|---|
| Signer | Record version 6, with the epoch's number and origin and the witness: 72 bytes more, so check that its cell of 320 has room. Records of versions 4 and 5 are of epoch 0, with the genesis as their witness. One call that moves to a higher epoch and blanks the marks, synced before any signature. The mirror's floor and an export must name the origin too. Marks that are kept across a handover are safe, but bar the rounds that trailing blocks used |
| Store | Trailing blocks share rounds and heights with the next epoch's first, so certificates must be found by epoch and round, and trailing headers must never be anchored. Keep their certificates. A list of handovers, synced, from which a start rebuilds its `Chain`. `Evidence` is of one epoch, so the guards need one for each. Identity stays the chain id |
| Replica, blocks | `chain/advancing.rs` must stop finality at the closing block, and keep the trailing headers for its proof. `chain/{block,tree,certificates,intake,backfill,evicting,reporting}.rs`, `sync/weights.rs` and the store take round 0, height 1 and the genesis's state for the origin's. `certificates.rs` and `evidence/watch.rs` must never compare votes of two epochs. A hole in history may span epochs, and each block needs its own epoch's `Chain`, for its rules too: `Body::new` takes them |
| Replica, leading | `validator/proposing.rs` gives the origin's child no certificate, and takes its height from the epoch. The child of a block that is not plain is empty. `Challenges` must report the block that met one, for E5 |
| Consensus | Starts at the origin's round, which counts as justified, final and held (S9): see `Round(0)` in `rules`, `starting`, `timing` and `voting`. `Roster` and `shards::Relays` draw from `0..size`, and must draw from `members().numbers()` once a number can be vacant. So must `Peers`. `Roster` is seeded with the chain id. Seeding it with the origin keeps epoch 0's leaders, and stops a joiner from choosing its turns, but lets the closing leader grind |
| Wire | Every message that holds a vote, a certificate or a round needs its epoch, or an honest signature of another epoch looks like a lie and is held against its sender. One byte, modulo 256, in the seal's header is the cheapest. **But a shard of rules 3 fills its datagram to the byte,** so it must do without, or its two length prefixes must shrink. Rules 4 leave 20 bytes. Messages of the next epoch wait in a bounded queue. `Request::Handover { epoch }` and its answer are new, and `PeerStatus` names the epoch. All that is wire version 5 |
| Ledger | `Pool` and `Draft` copy the fees and the slot's bytes from the `Chain` when they are made. `compact.rs` must read operations |
| Node | `GET /v1/handovers`. The status must give the epoch's calendar. Its proofs of a closing block end in trailing headers, which `/v1/headers` must serve by their epoch. `POST /v1/evidence` refuses a file with handovers, and should verify it in its own epoch. A checkpoint's header names its epoch, but the file also needs the handovers |
| Clients | Both refuse a block of another epoch, and so stop safely. They must fetch handovers, keep them, and add them to what they save. The SDK's withdrawal queue stores beats, and reads them by the genesis's calendar: it must store slots, or each beat's epoch, **before any change of `blocks_per_slot`** |
| Bridge | The contract stays in epoch 0. It needs `handover`. A long run of trailing blocks cannot be accepted in parts, since each part's first block is recorded |
| Lab | `epoch_slots`, and `Scheme::reseated` for the simulator's keys once sets change. The checker's `validity`, `room` and `signatures` assume epoch 0, and the first requires a plain extension |
| Spec | Nothing of this is in it. `Epoch` there is the time of the genesis, and needs another name |

Nothing computes `Terms::blocks` or `registry` yet. [formats.md](../docs/protocol/formats.md#epochs-and-handovers) fixes the first. The second is the rules' own affair, since no verifier opens it.
