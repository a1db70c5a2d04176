# 375. When does a node refuse a transfer that it has room for?

2027-01-09.

**The problem.** A node took transfers until its pool held about 100,000, however slowly the chain paid them. Sixteen nodes thus promised minutes of a slow chain's work, and what they had called `pending` expired
([B520](B520-overload-that-is-not-crowded.md), [B59](B59-blocks-too-large-for-their-leader.md)). A node sees neither what the others accept nor what leaders can do.

**Chosen** (`pool/backlog.rs`). It goes by its own clients' transfers. If one that could run has been left out of a whole slot, and more wait than were paid for this node in the last three, the node holds no more than that.
It answers `busy` to any other that offers no more than the one left out, and `fee_now` is one higher. Nothing that it accepted is dropped.

- Only slots in which something was paid count. So a stall refuses nobody, and nor do colluders' empty blocks.
- It still takes a replacement, and any nonce that an accepted transfer waits for. So it takes none far behind a gap, which would oblige it to take the whole gap.
- The limit lasts three slots longer than its cause.

**On real processes.** Sixteen validators on `world` and their clients shared five cores of a busy machine, where they paid about 7,000 a second. They were offered 18,000 for a minute, with 100 s more to pay. Each build ran once.

| | Paid, of 1,085,000 | Expired | Slots with nothing final | Broken |
|---|---|---|---|---|
| c6322c46 | 831,082 | 251,334 | 0 | `inclusion`, `not_lost` |
| With refusals | 1,082,412 | 0 | 0 | `acknowledgment` |

The rest were refused for good, about 2,600 in each. Clients sent refused transfers again 2.4 million times, and receipts then reached them up to 38 s after the node had reported the block, with a p99 of 28 s for 1.8 before.
The broken check is 115 refusals for want of funds that were heard over a slot after those funds were final. They were right when they were given, and the lab's starved clients [read them late](B1130-a-refusal-that-was-read-late.md).

At 65afbc39 that drill was run five times more, on cores that other work kept fuller. One run had nothing expire. Four broke `not_lost`, with 56,000 to 203,000 expired, and three of those `inclusion` too. So [B520](B520-overload-that-is-not-crowded.md) remains on such hosts.

An earlier run, before the limit outlasted its cause, was offered nine times what it paid, and left 693,000 unanswered.

**What failed.**

| Tried | Result |
|---|---|
| Ending the limit with the backlog | All who had been refused came back at once. Sixteen simulated nodes at over twice their capacity held up to 77,000, for 49,000 now |
| Beginning at half of the limit | In a mild overload a busy wallet's refused transfers scattered over other nodes, and its longest wait rose from 19 to 26 s |
| Forwarding only twice a block's take while the limit holds | A quarter fewer offers at best, and no shorter waits. On very slow processors a tenth less was paid |

Giving accepted transfers back was rejected without a trial. A client that sends once and does not ask again would lose a payment that would only have been late.

**Cost.** A walk over the clients' waiting transfers for each final block, and up to three more while they are overdue. A payer at the going fee is told to try again where it used to queue, and each try costs the node a check of its signature.
