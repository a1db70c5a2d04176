# 158. Hashing the state in sixteen lanes

With [wide nodes](157-a-state-in-wide-nodes.md), SHA-256 was the largest part of a block: about 35 compressions for each account that changes, one after another on SHA-NI.
The tree is now rebuilt a level at a time, 256 changes together, and each level's hashes go through AVX-512 sixteen at once. Other processors use the library.

A leader's roots on one thread, in ms, by `cargo bench -p tessel-ledger --bench block`. Each trial ran beside its own baseline, on a shared Zen 5.

| | 2,000 transfers: without, with | 25,000: without, with |
|---|---|---|
| First try, in 6f30a607 | 7.3, and 8.4 | 36.0, and 26.3 |
| Rounds unrolled, words transposed in registers, and leaves copied once | 7.1 and 7.4, and 5.5. Later runs gave 5.4 twice | 38.4 and 35.8, and 19.1. Later 21.9 and 21.1 |

**We dropped the first try,** since it gained nothing for a usual block. A third of its time went to moving words into lanes one by one.
Then a run among 1,200 showed that a slower round makes a larger block, so that each microsecond of a transfer is worth about 17 ms of the p99 wait. The second try gains 0.7 to 0.9 µs.

It decides roots, so a fault would split nodes by their processors. It has no branch on the data, and takes three lengths only. Tests compare each of those with the library at every count up to 99,
and the pinned vectors and paths check whole trees. No second reader has gone through it.
