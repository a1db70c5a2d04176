# 270. What a lost region costs

2027-01-09.

**The problem.** In [run 47](166-the-final-rules-among-1200.md) the median wait was 1.31 s while Frankfurt was down, for 0.81 s in the healthy run 46, and the p99 was 2.76 s.
Our guess was that shards went to dead relays, so that voters needed the farthest ones or a repair. **That was wrong:** a leader deals first only to those who answered its roll call. No change came of this entry.

Medians in ms at 10,000 transfers a second, healthy and then with the region down, from one run each:

| | 100 simulated | 300 real | 1,200 real |
|---|---|---|---|
| From when a transfer is due to its cut | 206, 257 | 227, 296 | 271, 478 |
| From the cut to a valid block | 142, 166 | 138, 167 | 167, 226 |
| From there until it is reported | 327, 535 | 326, 535 | 355, 577 |
| **The wait** | **680, 962** | **706, 1,024** | **807, 1,310** |
| The p99 of the first row | 439, 501 | 506, 604 | 782, 1,753 |

- **Shards and execution add 24 to 59 ms,** and the blocks are two fifths larger.
- **The votes add about 210 ms, mostly by geography.** With Frankfurt, New York reaches a quorum in a round trip of 82 ms. Without it a quorum needs Asia, and the best place, Los Angeles, has 178 ms.
  A block has three votes, and a longer round also delays the next cut.
- **The tail among 1,200 lies before the cut.** While the region was down, cuts were 590 ms apart at p99, and a block was reported after 1,094 ms. But the slowest transfers missed three blocks.
  Neither the simulator nor 300 real validators show that. Whether forwarding or the clients' failover loses that time was not traced.
