# 265. Why does a backlog make blocks short?

2027-01-09.

**The problem.** At 20,000 a second, [run 46](166-the-final-rules-among-1200.md) paid about 12,000, and its busiest wallet's median wait was 36 s. **That collapse is not mended.** This entry has its causes, and three small gains.

## Two limits

- **A block's size.** On quick links a leader proposes at most 1 MB, or 13,600 transfers, so 20,000 a second need rounds of under 680 ms. Among 300 real validators, five to a host, a round took about 540 ms with 10,500 transfers
  and 800 with 13,600. So those hosts carry about 19,000 a second at best. No pool or quota caps it.
- **The leader's core thread.** It reads, screens, admits and drafts its whole block within one round. In `siege roles` that took 24 µs for each transfer, on a busy machine, and the profile was flat.
  On shared hosts that thread waits longer than it runs, nothing reaches it in the first quarter of its round, and it checks a third more than it uses. By that arithmetic it is full at 10,000 to 13,000 a second.

## What a swamped leader has

The simulator charges nothing for admitting a transfer or for a spare, and paid 20,000 a second among 1,200 with a p99 of 1.06 s. For this entry a temporary patch charged 0.6, 0.3, 0.7 and 1 times `transfer_ns` for each datagram,
offer, screening and admission, and printed what each leader had at its cut. Those weights are our estimate. With `shared` hosts and 5,000 ns, the busiest wallet then starved as it does on real hosts.

- **The missing datagrams wait in the inbox,** 3,400 to 6,000 at each cut, and at first none is dropped. Peers get equal time, so the busiest lose all that the leader cannot read.
- **What was read had holes.** A link reorders a burst, the leader read the first few that came, and each wallet's run ended at its first hole. The simulator reorders more than real links probably do.
- **Spares were sent last,** so when the block before lacked them, the wallet's later transfers were useless.
- **The leader went on checking after its cut,** until its header was signed.
- **Each leader was sent the whole backlog** ([B520](B520-overload-that-is-not-crowded.md)), and about half of what it checked was in its parent.

## Each change

These are 200 simulated validators on `shared` hosts, with that patch, `slowdown` 3 and 1,000 ns. They were offered 24,000 a second for 8 s, which is twice their capacity. Each cell has seeds 1 to 3.

| Each adds to the last | Median wait, s | p99, s | Paid a second, in thousands | Datagrams for each leader, in thousands |
|---|---|---|---|---|
| 939c4fe3 | 3.7, 3.5, 4.0 | 16.8, 16.7, 18.6 | 12.6, 10.3, 11.4 | 27, 24, 27 |
| **A peer's datagrams are read in their order, and spares are sent in theirs** | 3.8, 4.0, 4.3 | 15.6, 15.4, 15.8 | 12.2, 12.8, 12.4 | 23, 23, 24 |
| Smaller allowances while blocks are large. Not kept | 4.0, 4.0, 4.0 | 14.8, 15.7, 15.5 | 12.7, 12.3, 11.7 | 14, 11, 10 |
| **A leader stops at its cut** | 3.3, 4.2, 4.0 | 13.9, 15.1, 15.3 | 12.4, 12.6, 11.7 | 11, 10, 10 |

So the p99 gains a tenth, and the median nothing. The two orders were told apart on one seed, at 20,000 a second with 6,000 ns: the p99 was 7.3 s before, 6.4 with the inbox's order, 7.5 with the spares', and 6.5 with both.
The spares' order helped only beside the other, and only as the overload began, where it took the busiest wallet's p99 from 1.3 to 0.9 s.
Among 1,200 at 20,000 a second for 10 s, on one seed, 20,010 transfers were unpaid at the end before. With all four changes none was, but the p99 was still 9.6 s.

## What failed

| Tried, on one seed | Result |
|---|---|
| Mark all that the leader before has in hand as a spare | Leaders sorted thousands just before their cut. At 30,000 a second the median rose from 1.4 to 2.4 s, and 11,530 stayed unpaid |
| Count a transfer as in time by half a round trip | 3 to 5% off the p99. Not kept, since a slow leader checks its spares too late |
| Count a slot as crowded at 40% | The p99 rose from 6.7 to 7.6 s |

## What is left

None of these was built. Screening and admitting could leave the core thread. The inbox could give each peer time by its part of what was lately paid.
Transfers could be gathered by region, since among 1,200 most datagrams hold only one or two.
