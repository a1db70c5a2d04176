# 375. When does a node refuse a transfer that it has room for?

2027-01-09.

**The problem.** A node took transfers until its pool held about 100,000, however slowly the chain paid them. Sixteen nodes thus promised minutes of a slow chain's work, and what they had called `pending` expired
([B520](B520-overload-that-is-not-crowded.md), [B59](B59-blocks-too-large-for-their-leader.md)). A node sees neither what the others accept nor what leaders can do.

**Chosen** (`pool/backlog.rs`). It goes by its own clients' transfers. If one that could run has been left out of a whole slot, and more wait than were paid for this node in the last three, the node holds no more than that.
It answers `busy` to any other that offers no more than the one left out, and `fee_now` is one higher. Nothing that it accepted is dropped.

- Only slots in which something was paid count. So a stall refuses nobody, and nor do colluders' empty blocks.
- It still takes a replacement, and any nonce that an accepted transfer waits for. So it takes none far behind a gap, which would oblige it to take the whole gap.
- The limit lasts three slots longer than its cause.

**On real processes.** Sixteen validators on `world` and their clients shared five cores of a busy machine, and were overloaded for a minute. Each ran once, and the first had more competition for its cores.

| | Offered a second | Paid a second | Sent | Never answered | Broken |
|---|---|---|---|---|---|
| c6322c46, until 70 s after the load | 16,000 | About 2,000 | 980,000 | 683,052 | `inclusion`, `not_lost` |
| With refusals, until 100 s after it | 24,000 | About 9,000 | 1,445,000 | 0 | `acknowledgment` |

In the second, no slot was without a final block, and none expired. That build also had [B245](B245-a-thin-link-after-a-stall.md)'s smaller blocks. Its fault is 23 refusals for want of funds that were heard over a slot after the funds were final. The answers were probably just late, but that was not traced.
An earlier run, before the limit outlasted its cause, and on cores as crowded as the first, was offered nine times what it paid. It left 693,000 unanswered.

**What failed.**

| Tried | Result |
|---|---|
| Ending the limit with the backlog | All who had been refused came back at once. Sixteen simulated nodes at over twice their capacity held up to 77,000, for 49,000 now |
| Beginning at half of the limit | In a mild overload a busy wallet's refused transfers scattered over other nodes, and its longest wait rose from 19 to 26 s |
| Forwarding only twice a block's take while the limit holds | A quarter fewer offers at best, and no shorter waits. On very slow processors a tenth less was paid |

Giving accepted transfers back was rejected without a trial. A client that sends once and does not ask again would lose a payment that would only have been late.

**Cost.** A walk over the clients' waiting transfers for each final block, and up to three more while they are overdue. A payer at the going fee is told to try again where it used to queue.
