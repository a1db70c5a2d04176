# 545. A validator that knows that it is slow

2027-01-10.

## The problem

Among 1,200 ([entry 405](405-lean-lanes-among-1200.md)) the hosts that lost 30% or more took 4 to 9% of the transfers, and from 3,000 a second on had 58 to 81% of the slowest hundredth. At the peak some stayed 21 s behind.

**Part of that was the lab.** Its clients never leave a node that the scenario does not name, and nobody names a shared host. So they waited at nodes that any real client had left.
`"second_node": "real"` now gives each wallet the real client's whole policy and a memory of its own. That changes the measure, and not the product. The strict clients stay the default, since a second node can hide a loss.

## How a validator knows

| Measure | Verdict |
|---|---|
| Whether a final block is 0.3 s overdue just now ([entry 494](494-a-node-that-is-behind-and-its-clients.md)) | Kept, but not enough. A pausing node is level between its pauses, and takes transfers then |
| The lateness of its timers, which packers and relays already told | Not enough. Checkers have the lowest priority, so they starve while timers are prompt |
| A fixed bound | Rejected. In an overload, or on small machines, everyone would refuse |
| **Pauses, late checks and late reports in one mean, against the packers' median** | Chosen: slow from 10 ms and three times the median, until that halves |

The rejected ones were not run. The bounds come from the fault `slow`, whose factors of 1.5 and 3 should give 7 and 28 ms. No validator's lag was recorded on the shared hosts.

A slow validator says `behind`, tells a lag of at least 60 ms, which costs its lane 240, and fetches old bodies at 100 kB a second. A returner used to fetch its whole hole while it was still 80 blocks behind.
Packing also left the checkers' threads for one of higher priority. Neither of those two was measured by itself.

**A wrong guess:** that no liar could move this measure. A report was first timed from its finalize certificate, so a leader that withheld its body made honest validators slow. With 5 of 16 doing that, they were slow in 2,164 of 17,487 polls.
Only the wait for the disk now counts, and it is 0 of 18,200, on one seed. That has no test yet, and the tables below are from before it. A validator that is slow only at executing is no longer noticed.

## B1530: the newest block went first

Each outline moved its batches to the front of the checks. So a validator that lagged always worked for the newest block, and never finished the one that it needed next. Now only a block whose parent is executed is hurried.

## Measured

In the simulator, 28 validators that are all three times slower carry 10,000 a second, which stands for the peak at a quarter of the cost. One run each on seed 1, with the strict clients unless it says otherwise. Slow validators still lead.
*Excess* is a transfer's wait over the median of those sent to sound nodes in the same 0.1 s, which takes out most of the leaders' luck.

| ms, before → after | p99 of all | p99 of those at slow nodes | Their excess, p99 | Stuck at the end |
|---|---|---|---|---|
| Three at a third of the speed | 998 → 984 | 1,181 → 1,163 | 502 → 471 | |
| Three at a third, a quarter and a sixth | 1,140 → 1,146 | 1,222 → 1,244 | 454 → 477 | 1 → 0 |
| The same, with real clients | 957 → 1,027 | 1,337 → 1,145 | 614 → 428 | 1 → 0 |
| One at a tenth for 8 s, and then a third | 1,000 → 1,636 | 2,529 → 1,724 | 1,841 → 683 | |

The others' excess is about 300 throughout. **So the p99 of all gained nothing here.** It is set by leaders, and the 1,636 is shared by all nodes' clients. In that row the p99 from a block's time until it is valid fell from 8.4 s to 3.8.
Among 40 at 30,000 a second, a tenth at a third of the speed had cost little even before: 987 ms against 916.

Five real validators shared four cores with their real clients, at 10,000 a second, once each. One was 3, 15 and 3 times slower in turn. The excess of its clients fell from 886 to 485 ms, and the others' was about 400. The p99 of all was 1,452, 1,814 and 1,388 ms before, and 1,910, 1,525 and 1,155 after.
At 15,000 a second, a validator with a fourteenth of a core reported the median block after 8.1 s before, and 1.9 s after. But both of those runs collapsed, as [entry 546](546-late-because-the-chain-is.md) says, so they carried different loads.

## Returning

A returner is late by the time that it takes to restore a state, and then works that off with whatever processor it has to spare. So the 18 s among 1,200 are probably those of the hosts that lost half of their time, on each of which five returned at once. The table names those hosts, but the times of each return were not kept.
The simulator shows the same, with seven of 28 away for 18 s:

| First vote, s | Five sound ones | 2.5 times slower | 3.5 times slower |
|---|---|---|---|
| Before | 3.3 to 3.7 | 6.2 | 20.3 |
| After | 3.1 to 3.4 | 7.9 | 14.6 |

The slowest had the state after 6.5 s in both. **The target of 10 s is still missed for it.** One real validator with a third of a core voted after 5.5 s, at 15,000 a second.

## What is left

- **B1410.** In the next run among 1,200, three validators ended over 60 blocks behind. Such hosts had 2% of idle time, and the last validator learned that a block was final 13 s late. A state of a moving chain is tried only at a block of the last slot, so they probably never leap.
  They would have to stop gathering and checking first, and then take a state. That is not built. In the simulator, one at a twelfth of the speed still ended stuck on one seed of two, for two before.
- A validator that is 64 rounds behind takes no outlines, so a returner fetches as bodies all that was made while it restored, though their shards reached it.
- A packer that has just fallen behind drops parcels in silence, and its couriers wait out their patience.
