# Which leaders should get a transfer, and when?

**The problem.** With twenty beats a round takes 200 to 500 ms, and the way to a leader up to 187. A node sent each transfer to two leaders as it came, and again to two whenever a block lacked it, in 190 bytes, with an acknowledgment
for each datagram. Among 1,200 a node has about two transfers in a round, so nearly every copy is a datagram of its own.

**The measure.** `cargo bench -p tessel-lab --bench forwarding -- FOLDER` runs a scenario with seeds 1 to 3. It calls a transfer late by each final block that lacks it, and that was cut after it and its sender's earlier ones could have
reached the leader. That allows no time at all for checking it. All runs are on `world`, for 12 s, with twenty beats. Ranges are over the three seeds, and costs are for each transfer.

## The design

1. **A lane for each leader's turn.** The certificate on which a leader cuts reaches it at most one hop before it reaches a node, since it could have come by way of the leader. So what left a round trip before the node saw the round begin was in time,
   and what leaves afterwards is late. A lane closes then, and the next opens. A far leader's opens sooner, by its round trip and the lower quartile of the last eight rounds. A leader that waits for its beat, rests, or follows a skip keeps its lane.
2. **Round trips are timed** by an empty batch, four to seven rounds ahead, once for each pair until a link is seen to change.
3. **Spares.** A block is seen too late to wait for, so each new lane gets all that no block holds. What the leader before got in time is flagged, and is checked only if that block lacks it.
4. **No acknowledgments** while rounds take under a second.
5. **A shorter form:** 136 bytes, or 104 in one sender's run.

| Before and after, on one commit's other code | Datagrams | Bytes | Checks at leaders | A block late | p99, ms |
|---|---|---|---|---|---|
| 100 validators, 8 a second each: before | 4.9 to 5.0 | 683 to 702 | 2.6 | 6.1 to 8.2% | 864 to 950 |
| After | 2.6 to 2.7 | 364 to 372 | 1.4 to 1.5 | 2.4 to 3.1% | 861 to 944 |
| 40 validators, 10,000 a second: before | 1.7 | 500 to 514 | 2.2 to 2.3 | 4.4 to 5.5% | 1,454 to 1,531 |
| After | 0.6 to 0.8 | 294 | 1.2 | 1.9 to 2.7%, and up to 0.9% more | 1,439 to 1,576 |
| 60 validators, 2% loss: before | 4.8 to 5.0 | 686 to 712 | 2.5 | 5.6 to 8.3% | 903 to 1,257 |
| After, without [entry 134](134-lost-datagrams-of-transfers.md) | 2.5 | 381 | 1.5 | 5.0 to 6.5%, and up to 0.4% more | **903 to 1,333** |

**So the cost halves, and the simulated wait does not move.** The old way was wasteful, but it was not late by much. The 10,000 a second ran with the simulator's old costs for execution.

| Each part taken away, later: 40 validators, 8 a second each | Datagrams | Checks | A block late; more | p99 of each seed |
|---|---|---|---|---|
| None | 2.2 to 2.3 | 1.5 to 1.6 | 1.2 to 1.4%; 0 | 1,038, 844, 830 |
| Acknowledgments are back | 3.7 | The same | The same | The same |
| No spares | 2.2 to 2.4 | 1.9 | 2.0 to 2.4%; 0 | 1,037, 849, 818 |
| Every round trip taken for zero | 1.4 | 1.2 | 1.7 to 4.0%; 0.1 to 0.5% | 1,044, 1,006, 916 |

The aim was 1% late, and **it is missed:** 1.2 to 1.4% here, 1.6 to 4.3% among 100, and 1.7 to 2.4% at 10,000 a second. Before the pauses were last cut, to 5 ms at the origin and 2 at the leader, 86 to 92% of the late ones had under 20 ms to spare.
The rest were bursts, a leader that cut later than its certificate allowed, and far nodes in a run's first seconds.

## What was not taken

These were reasoned, and not built.

- **Account numbers,** for 80 bytes. After a fork a number can mean another account, and the leader would distrust an honest peer just when evidence has to spread. Most datagrams hold one transfer anyway.
- **One copy, which a late leader passes on.** It halves the datagrams again. But it must check before it passes on, a faulty leader then costs two rounds, and the next leader could no longer give each origin its share.
- **Holding transfers until just before the cut.** With two transfers in a round there is little to gather, and the leader would get a round's checks at once.

## Wrong guesses

- The first allowance was a fixed part of what a node got paid in a slot. With rounds of 500 ms the busiest wallet fell behind, and the p99 was 2.4 to 3.8 s. It now goes by the block, and what the leader before has in hand does not count.
- Waiting with a renewal until a quarter of a round before its last moment, in the hope of seeing the block first, saved 2% of the datagrams and made 3.8 to 6.0% late, for 2.8 to 5.1. It waits only until 250 ms before, which matters only on slow chains.

## What it costs

A node that has had a client in the last minute times each leader that it has not timed before. Among 1,200 that is two datagrams a round for its first hour or so. A follower forwards as before, to another upstream in each round.
