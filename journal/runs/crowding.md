# Millions of accounts, and crowds

All of this ran on four cores of a machine with 32, whose load from other work was 40 to 150. Each run was made once.

## A hundred million accounts

`cargo bench -p tessel-node --bench accounts -- ACCOUNTS` makes a state and a store, and then 1,279 blocks of 2,000 transfers with no signatures. Accounts are drawn evenly, which is the worst case.
It ran on a Zen 5, and each start had four cores. No whole node has run with 100 million, and [by reading](../157-a-state-in-wide-nodes.md) a new one could not fetch such a state before its peers drop it.

| | 10 million | 100 million |
|---|---|---|
| Memory of the state | 710 MB | 7.0 GB |
| After the blocks, with the store still holding the first state | 1.0 GB | 9.3 GB |
| A block, on one thread | 22 ms | 41 ms |
| Writing a whole snapshot | 3.8 s | 33 s |
| A start that replays all those blocks, and its peak memory | 4.2 s, 1.2 GB | 32 s, 9.6 GB |

## Millions of accounts

These runs had the earlier state, in which an account took 106 bytes.

```sh
cargo build --release --workspace
target/release/tessel-lab growth target/release/tessel --accounts 4000000 --seed 1 --out OUT    # 14 minutes
```

Four real validators take 3,000 transfers a second for 500 blocks, by Zipf's law over all the accounts. One is then killed, with 245 blocks or more to replay.
The chain runs on, idle, past a third snapshot. [The journal](../71-room-to-grow.md) has the design.

| | Target at 4 million | 400,000 | 4 million, before | **4 million** | 20 million |
|---|---|---|---|---|---|
| From a kill until it serves a later block | 5 s | 1.3 s | 25.4 s | **3.5 s** | 14.7 s |
| Wait, p50 / p99 | p99 within a tenth of 400,000's | 0.75 / 1.26 s | 0.79 / 1.34 s | **0.78 / 1.27 s** | 0.86 / 1.45 s |
| The slowest block, from its header's arrival until it is executed | 300 ms | 270 ms | not measured | **277 ms** | 406 ms |
| From a block's beat until it is final, p50 / p99 / slowest, ms | | 191 / 285 / 474 | 229 / 408 / 484 | **212 / 306 / 475** | 268 / 549 / 677 |
| MB written in the 32 blocks from the first snapshot | | 59 | 424 | **413** | 2,016 |
| From the second, after 245 blocks at the peak | What changed | 11 | 412 | **25** | 49 |
| From the third, idle. Without a snapshot it is 1.3 to 1.8 | None | 1.7 | 420 | **1.5** | 1.6 |
| Peak memory, MB, with the genesis's accounts being read | | 183 | 743 | **779** | 3,453 |

Every transfer was paid. The run at 20 million had two validators on two cores, and seed 2. Those at 4 million and 400,000 had a higher scheduling priority than the
machine's other work, and the other two did not. Simulations shared the cores of the first, and a drill those of the second for its last four minutes. An earlier run at 4 million without priority, and with a slower replay, had a p99 wait of 1.32 s, and **one execution
in 2,023 took 361 ms.** In both, the slowest came just after the first snapshot, which all four nodes write at once to one disk.

**The worst blocks miss the 300 ms.** `cargo bench -p tessel-ledger --bench growth` goes from 4 to 8 million accounts, by blocks of a whole slot's bytes in which 18,000 different wallets
each open an account. Without their signatures they took 365 ms at the median and 442 at worst. With the old directory, run beside it, they took 303 and 877: the spike is gone,
and such a block costs a fifth more. Loading the 4 million took 1.9 s, for 9.3.

## Crowds

Each row is a drill on `world`, in which each client has an address of its own. A chain at the peak, with no crowd, has a p99 wait of about 1.6 s there.

```sh
tessel-lab drill scenarios/crowded/NAME --validators 4 --seed 8102 --out OUT    # `frozen` kept its seven validators
tessel-lab sim scenarios/crowded/NAME --seed 8101 --out OUT                     # with the scenario's own 4 to 16
```

| Scenario | Case | Target | Honest p99 wait | Simulated | Peak MB | |
|---|---|---|---|---|---|---|
| `busy-wallet` | 2,000 a second from one wallet through one node, beside the peak | Within 1.5 times everyone's | 1.61 s, and the others 1.61 | 1.67, 1.75 | 120 | Met. [With 1,200](README.md#with-four-blocks-in-a-slot), met in one run of three |
| `spam` | 9,000 a second at the least fee | Who pays more waits as on an idle chain | A busy wallet 1.82 s, and small ones 1.80. At the least fee, 24.9 | 2.02, 1.88, 25.0 | 203 | Nearly: 0.2 s more than with no crowd |
| `replace` | A stuck transfer is offered again with a tenth more fee | It wins | 100 of 100 won, in 2.20 s | 100, 1.79 | 152 | Met. The black box's `fees` checks the loser's proof, and was not run again |
| `parked` | 60,000 parked behind a nonce gap at each node | No effect | A busy wallet 1.49 s, and scattered ones 1.48. **3.67 s while they arrive,** at 24,000 a second on two cores | 1.48, 1.47, 1.37 | 141 | Met once they are parked |
| `emptied` | A wallet fills a pool, and empties itself | No effect | A busy wallet 1.54 s, and the others 1.50. 3.07 while that node is cut off | 1.47, 1.47, 5.08 | 160 | Met |
| `frozen` | A client's first node freezes | 2 s more at most | 2.54 s, for 1.35 | 2.47, for 1.44 | 54 | Met |
| `burst` | 12,000 a second for 15 s, then 3,000 | It drains at the blocks' capacity, oldest first | 12.8 s, and the busiest wallet 12.6. Afterwards 1.48 | 12.6, 12.5, 1.52 | 169 | Met |
| `long-stall` | No quorum for two minutes at the peak | 256 MB | Final again 1.8 s after the heal, and then full blocks | | **267 to 280** in later runs | **Missed** |

**The burst's wait is the blocks' capacity.** In the simulator each of the eight slots in the middle of the backlog held 27,100 to 27,200 transfers, which is all of its 2 MB:
6,800 a second. So 15 s leave a backlog of 78,000, or 11.5 s of blocks, and the last of them also wait the usual second.

**A long stall takes 267 to 280 MB,** with every pool full and 350,000 requests waiting. It stays near 200 MB until the heal, and peaks while the backlog drains.
We first reported 319 MB, but reports then ended with the load: with the drain, it took about 360 MB. The other rows' peaks still leave out the drain, and are from before
[the pool and the allocator were made smaller](../81-fees-that-are-never-paid.md#memory-in-a-long-stall). The 3,149 transfers that were refused there are sweeps of accounts that the stall had kept from opening.
**An earlier run of it broke promise 5,** on cores that a benchmark with a higher priority and a test were using too. A block was final 0.6 s after the heal and another 5 s later, and
then none for 20 s. Blocks of 13,600 transfers took 2 to 13 s each, with skipped rounds between. The code was the same in both runs, and the simulator [does the same](simulations.md#slow-and-lossy-links) once a block takes over a slot to execute.

[Three attacks with fees that are never paid](../81-fees-that-are-never-paid.md) were found after these runs. That entry has their figures, and most of these again, simulated.

[Some blocks are thin in a backlog](../72-thin-blocks-in-a-backlog.md), if wallets scatter their nonces over nodes or leaders are short of processor time.

### Hostile clients of the API

`cargo bench -p tessel-node --bench crowd -- $PWD/target/release/tessel`, on two cores. [The journal](../60-whoever-holds-most.md) describes it. Every honest request was served. These are their p99 waits in ms.

| Attack | Stream | One payment | Feed | Follower's sync | `/health` | Peak MB |
|---|---|---|---|---|---|---|
| None | 1,036 | 998 | 30 | 28 | 24 | 66 |
| 50 connections send a batch's headers | 1,036 | 970 | 12 | 12 | 8 | 65 |
| The same send all but its last byte | 1,045 | 969 | 18 | 18 | 9 | 120 |
| Two addresses hold idle streams | 1,040 | 967 | 19 | 16 | 13 | 102 |
| Two addresses take all waiting seats | 1,037 | 966 | 14 | 16 | 6 | 77 |
| Eight ask for failure proofs | 1,046 | 1,057 | **407** | 39 | 17 | 78 |
| A flooder behind the honest clients' proxy | 1,037 | 1,011 | 34 | 37 | 27 | 67 |
