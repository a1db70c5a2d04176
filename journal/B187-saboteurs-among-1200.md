# B187. A Byzantine third of 1,200 breaks promise 5

**Open.**

| `full-sabotage`, once each | Median wait | Longest with nothing final | Not paid | Deliveries a slot |
|---|---|---|---|---|
| bc055182, seed 112, 60 hosts of 8 cores | 29 s | 24 s | 174 expired | 2.84 million |
| f29c02b9, seed 803, 240 slow hosts of 4 cores | 57 s | 21.7 s | 78,138 unanswered and 1,701 refused, of 360,000 | 1.86 million |
| ae0ab061, seed 905, the worst of [three](166-the-final-rules-among-1200.md) | 9.9 s | 22.3 s | None | 1.97 million |
| 0a196678, the same seed, on [slower hosts](283-three-hundred-on-crowded-hosts.md#among-1200) | 40 s | Under 20 s | 45,457 unanswered and 839 refused, of 360,000 | 1.32 million |

**The second run's trace.** The traced validator had 13 strikes before the load began, from the rounds that every new chain skips and from one that waited for the chain's start and counted as overdue. Its hop was 525 to 750 ms throughout, on quick links.
Colluders led about half of the rounds, so the strikes never came off. So [lean deadlines](163-lean-deadlines.md) never applied, and a bad round took five to seven seconds. Honest leaders took the links for slow, and after a skip proposed four transfers.
Colluders who asked for every vote were heeded. One honest block of 1.5 MB was lost, probably refused by validators with fewer strikes.

**Mended before the third:** those rounds are no strikes, and strikes alone allow no block over 1 MB. The wait for the chain's start has no test.

**Still there.** Strikes from real trouble, such as two partitions, come off by only a third in each round under attack, with the same results ([B61](B61-colluders-on-slow-links.md)). Taking them off faster would let colluders keep timers short for ever where a third are slow.
With no strikes, 40 simulated validators wait 8 to 11 s at the p99, or more.

**Test.** `known_b187` expects a p99 wait of over a slot among 31.
