# 181. Voting before the headers are checked

2027-01-08. All figures are simulated, with seed 1.

**The problem.** A validator that the chain needs verified a certificate for each block that it had missed before it voted ([B275](B275-thousands-of-blocks-behind.md)).

| Option | Verdict |
|---|---|
| Verify faster | One pairing for a batch saves 27% ([B58](B58-twenty-minutes-behind.md)). It needs five times |
| Trust the headers' hashes, or verify a sample | No. A quorum could forge the one link that passes over a final block, and two nodes would report conflicting blocks with no evidence |
| Anchor a recent block and fill the hole later, as with a trusted checkpoint | No, for the same reason: it reports from that block. The store would need holes in its middle too |
| **Vote from a recent block, and anchor nothing until it is linked** | Chosen |

The proof of a fork needs every link on both *reported* branches. It needs nothing of a vote's source, and the signer's marks keep a validator innocent whatever it builds on.
So once the chain has stood for two slots, a validator that lacks over 80 headers takes the state of a block with both certificates, and presumes that block justified. Its finalizers keep all that is before it, which is what S7 is for.

**The guard against an old record is unchanged.** Any missed certificate may hold a vote that the record lacks. So a starter presumes only if it has a mirror. After a reboot it still checks every header first.

| Processors | Missed | Its first vote, before | Now | Until it reports a new block, before | Now |
|---|---|---|---|---|---|
| 80 times slower | Five minutes | 29.4 s | 11.8 s | 29.7 s | 30.9 s |
| 80 times slower | Seven minutes | Not run | 12.2 s | Not run | 41.9 s |
| Ten times slower, links of 1.9 s: `far-behind` among six | Twenty minutes, 5,900 blocks | About 43 s | About 11 s | 42.4 s | 43.3 s |
| `bare`, with 16 headers in a round trip | Over seven minutes | 20.2 s | 0.3 s | 20.6 s | 18.9 s, and 8.0 some commits later |

**What is left.** The chain goes on, but promise 5 is judged by when *every* validator reports, and that still takes a millisecond of a core for each block. No order of work can change that under S6.
A block of a later epoch is not presumed until the epochs before it are linked, nor one whose registry of seats the validator lacks.

**A mistake on the way.** At first only the very last final block could be presumed. The first peers to answer had shown an earlier one, whose state was the one that came, so among six nothing was gained.

**Not done on a chain that moves.** Nobody waits for the vote there, and the validator would lead with an empty pool.
