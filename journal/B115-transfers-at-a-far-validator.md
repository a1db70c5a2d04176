# B115. Transfers at a validator that was far from a quick chain missed leader after leader

**How it showed.** In the simulator a few validators had links of 0.4 to 1.8 s, and the rest those of `world`. Clients called no second node. These are the waits of all transfers, in seconds, with seed 1.

| Run | Before: p99, worst | Now | Mbit/s that a validator sent: before, now |
|---|---|---|---|
| 5 of 200 far | 39, 55 | 3.8, 6.3 | 0.301, 0.311 |
| 18 of 60 at 1.5 s | 22, 24 | 8.2, 9.9 | 0.455, 0.467 |

Among 100, with one wallet that sent 100 a second through the farthest, 5,478 of its 12,000 were still unpaid 200 s after the last was sent, and the lab reported `NotLost`. Blocks were final in time, so the five promises held.
What broke is that `pending` leads to a settlement, and that sending again to that node ends in a receipt: such a transfer could only expire.

**Cause.** That of [B108](B108-a-far-validator-is-not-ready.md). The next two leaders had proposed when the transfers came, in every round. A leader forgets them after three slots, so only one that led again by then paid them.

**Fix.** `validator/reach.rs` picks the leaders for both transfers and challenges. Transfers still go to two: the next, and the first after it that can be reached in time.
The validator counts the rounds that it saw pass in the last two and a half hops, and no more than there were beats. Where links are quick, or all slow, that is at most one, and the two leaders are the same as before.

**Test.** `transfers_handed_only_to_a_validator_that_is_far_from_a_quick_chain_are_paid_within_three_slots`, in the lab's `links`.

**Cost.** No more is sent in a round, in a stall or with a backlog. A far validator has one useful leader in a round, so a dead or censoring one costs it a round.
These runs had the same outcome for every transfer, to the millisecond, and the same rate of bytes: 60 validators on `world`, `links-500`, `links-1000`, `slow-links`, `slower-links`, and 25 validators that were overloaded (`slowdown` 80, 700 a second).

**What was not taken.** B108's rule, which adds two leaders by the hop alone. It would double what is forwarded wherever links are slow or hosts are overloaded, which is when [leaders can least bear it](B50-transfers-make-leaders-deaf.md).

**Attacked.** An independent tester handed transfers to one of 40 real validators, with links of 1.8 s, and they waited 6.1 s at most. But among 48, with 1.95 s out and 0.1 s in, they waited up to 15 and 22 s in two runs.
No round looks late to such a validator, so it does not measure its hop. After one skipped round the worst wait was 3.3 s. That was [B134](B134-a-slow-uplink.md).

**Found by** a run of far validators in the simulator, after B108.
