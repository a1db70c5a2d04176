# B842. Some fault tests were made easier after they failed

**Fixed in part.** Found by a model that read the journal for faults that were left. [The lists of changed tests](changed-tests) have each change.

**Fix.** These strict forms now stand beside the easier ones. The slow ones run in `cargo xtask slow`.

| What was made easier | Its strict form | Result |
|---|---|---|
| Two tests of catching up run at four beats | Both at twenty | **Late,** at 31.6 and 35.3 s. They are expected failures of [B275](B275-thousands-of-blocks-behind.md) |
| The 40 seeds that once failed and nine sieges run at four beats | The `strict_` tests of `sim.rs` | They passed. A later change of timing made seed 15355 late ([the list](changed-tests/wasted-hops.md)) |
| The stories of epochs run version 5 of the rules | Each also runs the newest | They pass |
| The table of recoveries stops at the first final block | It goes on for a minute, and so do two tests in `strict.rs` | A dead third passes. **A Byzantine third stalls the chain again,** which is [B61](B61-colluders-on-slow-links.md) |
| The meter allows a peer four or five times as much | 21 adversaries under the old bounds on jobs, hurried votes, shards and history | They pass. Deliveries and signature checks go by rounds, and are left out |
| The meter excuses most validators as announcers, and 1.2 million deliveries | On a healthy chain, seven announcers at most, and broadcasts that make under a million deliveries among 1,200 | It passes |
| Stories have more cores, and four of them four beats. `any_bit` accepts a 503, and a node that goes back need not recover. Streams are not judged on full cores | `blackbox/run --strict` takes all of that back | See below |

**The strict stories** were played with seed 264481 on c6322c46. `disks` was late three times, at 31 to 43 s, which is [B801](B801-catching-up-on-one-core.md), and [strict.toml](../blackbox/strict.toml) expects that.
So it does of `returns`, which found [B1030](B1030-a-long-hold-on-a-full-core.md).
`plain`, `fork`, `relapse`, `halt`, `private`, `handed`, `backups`, `crashes`, `lost_stores`, `partitions`, `nemesis`, `nemesis_slow`, `rotten_halt` and `any_bit` passed. The others have not been played in that form.
`any_bit` met no 503 in its 200 flips. It meets one in about 130, and the strict form then fails, since no node can give a rotten block's receipt with nobody to ask.

**What is left.**

- Three replays run at four beats, and five groups of tests on version 3 of the formats. Each needs its own order of leaders to bring its case about.
- `missed_slots` and `inclusion` excuse more than they did.
- The store's fuzz target no longer reaches the decoders, and `failed_read` and `api_flood` are lighter.
- `shared-links` and a scenario of B59 pass with their own seeds, and fail with some others.
- Several of these changes had no independent reader.
