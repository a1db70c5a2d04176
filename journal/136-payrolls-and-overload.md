# Who waits when blocks are full?

**The problem.** Equal fees went by age, so a payroll of 50,000 put everyone else behind it. Among 20 simulated validators with 8 MB in a slot, the others' p99 was 3.7 to 4.0 s.

**Options.** A cap on one sender's part of a block would leave room empty. A second lap in `fill` would not help, since the same order decides what is forwarded and what is checked.
So the order itself changed: a sender's transfers count as if they had come at a quarter of the chain's capacity, once it is half a second ahead of that. A burst of 3,600 is untouched, and nothing is put back by over four slots, but for [the tail of a longer payroll](B1060-a-payroll-shuts-others-out.md).
Four payrolls at once can still fill the blocks.

| Three seeds, in s | The others' p99 | The payroll's |
|---|---|---|
| Before | 3.7 to 4.0 | 4.0 to 4.4 |
| With that order | 1.6 to 1.7 | 4.4 to 4.5, and 5.1 in a later run |
| And long runs sent whole to each leader | 1.7 to 1.8 | 4.0 to 4.2 |

The second row's fault was in the forwarding. What two earlier leaders had was not sent to a third, though they could take only a part, so some blocks held none of the payroll.
The slot's bytes alone would allow about 3.2 s. The simulator then took 0.9 s for a round of 1 MB.

**The rooms** hold a slot's worth each: 106,640 with 8 MB, and never under 80,000. They follow a handover. Three slots' worth, as with 2 MB, would take about 300 MB, and only lengthen the queue.

## Twice the capacity

| | Paid | A higher fee's p99 | Unanswered |
|---|---|---|---|
| Simulated: 20 validators, 2 MB, 13,000 a second for 15 s | Every block full from 3 to 19 s | 1.35 s | 0 |
| Real: 4 validators and their clients on 8 shared cores, 8 MB, 52,000 a second for 24 s | 21,600 a second, or **80%** | **2.9 s** | 0 |
| The same, with the two changes below | 20,800 | 3.0 s | 0 |

Each real run was made once. **They miss the aims of 90% and 2 s.** Every block was at the leader's cap of 1 MB, and rounds took 580 ms. The core thread ran for 61 to 68% of the time, in steps of up to 217 ms.

The two changes were to settle a sender's run without walking it, and to forward a new transfer into crowded blocks only if it passes the node's backlog. They took the core thread from 68 to 61%, and **gained nothing in what was paid.**
Among four, each node holds a quarter of the backlog and leads every fourth round. Among 1,200 a node holds some hundreds. A gateway is in the first position, and for it the pool has to leave the core thread.

## A backlog under `sabotage`

[Entry 133](133-forwarding-by-timetable.md) had cut a node's least allowance from its share of a slot to its share of two blocks. Under `sabotage` honest leaders then lacked much of the backlog.
These are 40 simulated validators with 13 saboteurs, at 3,000 scattered transfers a second, on seed 2:

| Allowance | Wait's p50 / p99, s | Blocks that the slowest hundredth missed, p50 |
|---|---|---|
| A share of two blocks | 9.4 / 30.8 | 11 |
| That, and given afresh when a block comes. Not kept | 8.5 / 27.0 | 7 |
| **A share of a slot, unless blocks are crowded** | 5.9 / 21.4 | 5 |
| A share of two slots. Not kept, since a leader would be sent 32 MB after a stall | 5.8 / 19.8 | 1 |

Seed 1 now has 17.0 s. At 48dd9897 the two had 20.2 and 15.8, so this undoes most of the harm and gains nothing.
