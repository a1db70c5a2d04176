# 435. An old balance from one range of accounts

## The problem

[Entry 149](149-keeping-each-accounts-transfers.md) proved an old balance by copying and hashing every account. Among 100 million that took tens of seconds and 5 GB, so the SDK could not resume a watch.
It also asked for a balance after each page of a statement, which made that over forty times slower than the command line's.

A path's upper siblings cover all the accounts. So either something is stored for each block, or every change since is hashed again.

## Options

The sizes are estimates, for blocks of 6,000 transfers among 100 million accounts.

| Option | Cost | Why or why not |
|---|---|---|
| Keep recent states in memory | 23 MB for each block | Ten seconds take a gigabyte, and older blocks gain nothing |
| Store each version of the tree | 950 bytes a transfer | Ten times the store |
| Take the blocks between back, on the tip's tree | What executing them cost | Over 100 ms for ten blocks, and without bound |
| Prove only at heights where the tree is saved | Little | A statement could not begin where it is asked to, and old clients would break |
| **Store each state's roots over ranges of 65,536 accounts, its *crown*, and take back one range** | 8 bytes a transfer | Chosen |

To take one range back must not mean reading hours of bodies. So a span now has a fixed size, half a million transfers, and holds their net sums by range. Every balance is still saved after two transfers for each account, but by range.
A balance then reads one range of those, the sums of the spans between, and the bodies of at most one span and of the blocks that are in none yet.

The core notes each final state's crown. Crowns that a restart lost, or that an old store never had, are worked out backwards by the thread that makes spans, and until then the answer is `busy`.
The first release's spans are converted to saved balances, since those cannot be had again across pruned blocks.
A store of 2.2 million transfers that 71f73975 wrote gave the same six balances within 11 s of its first start.

## Runs

Node and clients shared three cores, beside other work. Each build ran once, in turn, with a warm cache. The first three rows are from `cargo bench -p tessel-node --bench serving -- PROGRAM 100000000 reading`, after a minute at 30,000 a second, and include the client's check.

| | 71f73975 | Now |
|---|---|---|
| Among 100 million, ten blocks back | One of three within a minute, in 41 s | 10.5 ms, and at worst 14.5. An earlier run: 10.0 and 15.4 |
| The same, a minute back | Not run | 53 ms. The earlier run: 96 |
| The node's memory at most | 12.2 GB | 7.4 GB |
| Among 2 million, 10, 50 and 130 blocks back | 500, 540 and 730 ms | 16, 35 and 74 ms |
| 74,854 entries by the command line | 2.9 s | 2.0 s |
| The same by the SDK | Not done after 30 s | 5.2 s |

The SDK took 16.2 s with the node's change alone. It now asks for a balance every 0.6 s, fetches the next page while it verifies one, decodes hex without allocating, and hashes the steps that neighbouring paths share once.
These four were not measured apart. In a profile before them, waiting took 23% and climbing 29%.

## Wrong guesses, and what is left

- I expected a range to be hashed in 4 ms, and it took 6.5. Now only what changed in it is hashed, on the tip's own tree. Among 2 million, where ten blocks touch much of a range, that gained nothing.
- Reading a body takes 0.4 ms, nearly all of it in decoding. That is most of what remains.
- Two costs still grow with the accounts, but slowly: a crown has a hash for each 65,536, and the way to the next saved balances has a span for each 250,000. Neither was measured on a store of hours, or with a cold cache.
- A span took 9 bytes a transfer among 2 million, guides included, where it took about 3. Among 100 million I estimate 23.
- Sums hold only balances and nonces. If an account's leaf gains more, they must take that back too.
