# Why some blocks are thin while transfers wait

*First written on 2027-01-05.*

**The problem.** In the black box's `full` story, 500 wallets send 60,000 transfers during a stall, each batch of two nonces to another of four nodes. Some of the blocks
that followed were nearly empty. In one run on real nodes they held 106, 714 and 3,189 transfers, and then 4,487 to 6,425, with room for about 6,400. The first two
were final within 0.5 s of the stalled block.

**How we looked.** The same traffic in the simulator, with a temporary line that printed what each leader had as it cut its block. Seed 1, one run for each `slowdown`.

| `slowdown` | Waiting for its signature check | In its pool | Went into the block | Room |
|---|---|---|---|---|
| 1 | 217 | 34,007 | 890 | 14,000 |
| 3 | 448 | 32,593 | 1,156 | 14,000 |
| 3 | 28,195 | 2,576 | 1,272 | 7,000 |
| 8 | 26,985 | 4,544 | 443 | 14,000 |
| 8 | 25,894 | 960 | 237 | 14,000 |

**There are two causes,** and both need a leader that proposes before it has what the last block left over.

1. *It lacks a nonce* (the first two rows). Nodes forward again only once the last block is executed. When the chain is behind its beats, the next leader does not wait for that.
   Its pool is full, but each wallet's next nonce is at another node, and nothing after it can run.
2. *It has not checked them* (the rest). A leader that is short of processor time and has no clients of its own has been sent plenty, and has checked little.

Without a slowdown, one of nine blocks was thin, and the backlog was gone in 8 s. With a slowdown of 8, three of the first eleven held under 1,000, and it took 19 s.
A backlog from wallets that keep to one node [filled every slot](runs/crowding.md#crowds), on processors that kept up.

**Not changed.** Nothing is lost, and the order holds. The cure would be for a leader to wait while transfers are on their way or unchecked. That is a change to the rules, by which
anyone who sends transfers could delay a block, and a thin block is at least a quick one. We tried no cure.
