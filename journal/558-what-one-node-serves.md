# 558. What one node serves today

2027-01-10. The targets are for one node with four cores and 200 Mbit/s, at 30,000 transfers a second.

**Here the node and its clients shared three cores** of a busy machine, on loopback with no limit on the link. Each figure is from one run of `--bench serving`, and 71f73975 was not run beside it.
There were 2 million accounts unless a row says otherwise. *Earlier* figures were not measured again.

| | Target | Today | Met |
|---|---|---|---|
| A past balance among 100 million | 10 ms for a recent one | 11 ms ten blocks back, and 107 ms a minute back. Among 2 million, 8.5 and 137 | Nearly |
| The SDK's statement | Three times the command line's | [Earlier](435-an-old-balance-from-one-range.md), 2.6 times | Yes |
| Receipts by id, among 100 million | 5,000 a second, and nobody starves | 10,301, beside 860 proofs for another client | Yes |
| Wallets | 8,000 a second, with 20,000 waiting | All, with a p99 of 0.26 s, over HTTP/2. With a connection each, 0.25 s beside 14,000 | Yes over HTTP/2. Open files allowed no more connections |
| Watchers | 20,000 | 19,000, with a p99 of 58 ms, at 11,400 transfers a second | As far as open files allowed |
| A follower as a gateway | The whole peak | Not measured | Not shown |
| Followers | 1.15 times the bytes, and four deep within 1 s | [Earlier](496-followers-that-feed-followers.md), 1.06 times and 0.24 s | Yes |
| Transfers in bulk | 60,000 a second, by a compact form | There is no such form, so JSON still fills the link at 27,800 | **No** |
| 50,000 bad signatures a second | Honest waits under 1.5 s | A p99 of 0.25 s | Yes |
| Capacity among 100 million | 100,000 a second | 30,000 for a minute, with a p99 of 0.28 s and 8.0 GB. [Earlier](481-slabs-for-the-tree.md), at most 46,300 | **Not shown** |
| Catching up among 100 million | 150,000 a second, and a vote 10 s after a minute away | About 160,000 [among 10 million](557-joining-under-load.md), on a follower | Not shown |
| Joining at the peak | Twice the link's time | 2.0 times, among 10 million | Just, and not at 100 million |

The worst gap is the compact form, and it was not begun. The soak of an hour, and a store that is larger than memory, were not run.

## More accounts

`--bench accounts -- 200000000` ran once, beside another chain and a compiler on the same three cores. The last column is that run times 2.5, and not a measurement.

| | 200 million | 500 million, by calculation |
|---|---|---|
| Memory, at most | 15.4 GB | 39 GB, so a machine of 48 to 64 |
| A whole snapshot | 63 s | 160 s, and 19 GB at 37 bytes an account |
| A start, with 2.5 million transfers after the snapshot | 19.6 s | 50 s |
| Admitting, cutting, executing and freeing, for each transfer in blocks of 2,000 | 3.9, 5.2, 7.2 and 1.5 µs | A little more, for a deeper tree |

`cargo bench -p tessel-node --bench accounts -- 500000000` needs 40 GB of memory, and 20 GB in `TMPDIR`.

At 500 million a follower fetches 25 GB, which takes 17 minutes at 200 Mbit/s, and holds the pages beside the state that it builds from them.
Every account is in memory, at 77 bytes. So a billion take 77 GB, and much beyond that the leaves would have to be on disk. Accounts' numbers end at 4.3 billion.
