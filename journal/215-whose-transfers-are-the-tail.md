# 215. Whose transfers are the tail among 1,200?

2027-01-09.

**The problem.** In [run 44](165-among-1200-with-parts.md) the p99 was 8.7 s while Frankfurt was down, and blocks were not full. We joined that run's outcomes to its workload, by row.
This is a reading of one run. **No code changed, and the cause is not proved.**

| While Frankfurt is down | Transfers | p50 / p99, s | Of the slowest 1,301 |
|---|---|---|---|
| The busiest payer | 9,482 | 5.7 / 10.0 | 1,156 |
| The second | 4,694 | 3.4 / 5.1 | 0 |
| The third | 3,152 | 4.7 / 7.0 | 0 |
| The next seven | 10,366 | 3.8 / 8.7 | 55 |
| The next ninety | 21,449 | 3.0 / 6.8 | 4 |
| All others | 80,857 | 2.0 / 6.4 | 86 |

- **The tail belongs to a few nodes.** One payer has 89% of it here. As Frankfurt died, the wallets of two hosts had 88%, and before that those of three hosts had 62%.
- **Failover does not explain it.** The nodes of the three busiest payers stayed up.
- **Mending the busiest payer alone would not meet the target.** The quiet ones' p99 is 6.4 s.
- **A busy payer is often paid a few datagrams' worth.** A datagram holds about 12 transfers of one payer. With thousands waiting, the busiest got its receipts in groups of 60, 12, 12, 11 and 60, and then of 2,259 and 3,153.
  In the same seconds the third got 24, 47, 12, 12, 12, 12 and 701. A group is what was answered within 300 ms, which stands in for a block.

So the allowance, which is at least 88 unless blocks are crowded, is not what ends these runs. Nor are the leader's signature checks likely to be, since their batches take no account of datagrams.
It looks as if a leader often has only the first few of a busy node's datagrams when it cuts.

| Where the others may be | For | Against |
|---|---|---|
| Waiting in the leader's inbox | It serves first the peer that has cost least. Among 1,200 a peer is in debt after 0.83 ms, so a busy node waits behind every quiet one | Steps for transfers took only about 150 ms of a round's 550, over all leaders |
| Dropped by that inbox | Validator 963 dropped over 2,000 messages, in the phase in which it led three rounds running | All validators together dropped about 4,400, and none in the earlier phases |
| Held back or lost in the transport | One hole makes the rest of a run useless | The hosts counted few drops, and no socket overflowed |

**What to do next.** Record at each cut, for the busiest peer, the datagrams that were sent, received, read and missing. That tells the three apart.
A simulation of 30 validators gives each peer 30 ms of credit, so it may show the same waits for another reason.
