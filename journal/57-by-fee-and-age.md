# Transfers go by fee, and then by age

**The problem.** Senders took turns in a block ([05](05-pool.md)). So a fee bought nothing, a busy wallet got only what all others
left, a stuck transfer could not be replaced, and one wallet's parked transfers shut a node to everyone with a nonce gap.

**Chosen:** one order, in `pool/rank.rs`, for blocks, forwarding and eviction. The higher fee is first, and then the longer wait.

- **A fee counts only if it will be paid.** A runnable transfer ranks no higher than the nonces before it. One that cannot run is
  taken at its word as far as twice what its sender lately paid, and beyond that goes by its gap. As in reth, those that cannot run have
  room of their own, here a quarter: a leader often lacks a busy wallet's earlier nonces, which went into a block that is not final.
- **Ages travel with forwarded transfers.** By arrival at the proposer, what is fresh would pass a backlog that is sent again once a slot.
- **The dearest rival runs.** Four are held, and a fifth must pay a tenth more. The losers stay, unforwarded, so that they end in
  `nonce_used`, which has a proof.
- **Eviction replaces the time limit.** Nothing goes while there is room, and offering a transfer again changes nothing.
- **`fee_now`** is 1 above the cheapest tenth of a crowded slot. A node sees all that is paid, and little of what waits. We did not
  take XRPL's rising curve: it needs one open ledger that all see, and the order alone already lets a dearer transfer pass.

**Figures.** `tessel-lab sim scenarios/crowded/NAME --seed 7`, with one block a slot. Seed 1 was used while building. The waits are
p99, and an idle chain's is 4.3 s.

| Scenario | Whose wait | Before | After |
|---|---|---|---|
| `busy-wallet` | 2,000 a second through one node | 4.3 s | 4.3 s |
| `spam` | A busy wallet that pays 2 | 52.0 s | 6.1 s |
| | Small wallets that pay 2 | 6.7 s | 6.1 s |
| | Those who pay 1, as the spam does | 35.9 s, and p50 4.7 s | 25.7 s, and p50 14.2 s |
| `replace` | Replacements that won | 0 of 100 | 100 of 100; 68 with seed 1 |
| `parked` | Wallets that scatter their nonces | 4,018 of 22,000 never paid | 4.3 s |
| `emptied` | A busy wallet at the node that was filled | 8.3 s | 4.2 s |
| | Everyone, while that node was cut off and filled | 9.5 s | 12.7 s |
| `burst` | The busiest wallet, and everyone | 24.1 s and 22.2 s | 14.0 s and 13.8 s |

As a drill, `parked` left 5,183 unpaid before, in 152 MB, and gave 4.3 s after, in 181 MB. In `replace` the first transfers were not stuck before, since senders took turns.

**What failed.** With the pool in order, the busy wallet in `spam` still waited 17 s (seed 1). The proposer checked signatures by nonce gap,
evenly from all peers, so the block was full before that wallet's were checked. Now three quarters of each batch go by fee and age.
The 6.1 s that are left are not an idle chain's. Half a second is from early parts, which fill a block before its slot: with them
turned off it was 5.6 s. They are also the likely way by which 32 cheaper transfers got in ahead of their replacements.

**What it costs** (`cargo bench -p tessel-ledger`, two runs of each on a busy machine). The worst case is 160,000 transfers of as many senders.

| | Before | After |
|---|---|---|
| Admitting 12,000; filling a block with them | 35 to 39 ms; 42 to 49 ms | 49 to 51 ms; 47 to 50 ms |
| Worst case: filling 1 kB; 250 kB; 2 MB | 53 to 67 ms for the first | 5 to 7 ms; 9 to 15 ms; 43 to 61 ms |
| Worst case: settling a block | 69 to 74 ms | 25 to 36 ms |
| Worst case: memory | 92 MB | 127 MB |

**Left open.** Whoever pays the least fee now waits behind all earlier spam, where turns used to protect small wallets. A wallet can
push cheap transfers out of a full pool with dear ones, and then empty itself. And when runnable transfers use up a node's allowance, a wallet
that scatters its nonces and has paid nothing lately is forwarded again only as its pace grows.
