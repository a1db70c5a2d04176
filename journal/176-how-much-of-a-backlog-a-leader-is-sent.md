# 176. How much of a backlog is a leader sent?

2027-01-08.

**The problem.** A node's allowance ([entry 133](133-forwarding-by-timetable.md)) was wrong in three ways.

| | How we knew | Now | Gain |
|---|---|---|---|
| Too much in overload. What the leader before had in hand was free, so each leader got an allowance more than the last | 60 simulated validators, at twice the capacity, forwarded 7,424 bytes for each transfer, or about 60 copies | About two blocks' share is free | A unit test's lanes level off at 192. Among 20, a transfer still costs 2,235 bytes, most of it before blocks count as crowded. The 60 were not run again |
| Too little under attack. It went by one block's payments, and shrank with each lost round and empty block | By reading. Among 40 under `sabotage` the equal share hides it: no honest block with room lacked a transfer | A node's part of the last 40,000 that were paid | In a unit test for 1,200, the first honest leader gets a steady wallet's 2,000 whole |
| Too little for a wallet that has changed its node. There its run could not be paid yet, so it earned nothing and climbed by doubling | 1,200 simulated, with 1% lost: a burst of 5,000 spilled over five nodes, and its wallet waited 14 s. The least allowance was then 17 | What becomes due counts, whenever it does | A shorter run of that burst had a p99 of 1.1 s. Its first leader took nearly all of it, so only the unit test shows the cause |

**What failed.** We also cut the least allowance among 1,200 from 88 to 17 whenever the chain was busy. Simulations of 500 and 1,200 were fine. On real hosts, at f29c02b9, wallets at some nodes had medians of 14 to 31 s, and others 5 s.
Our reading is that a node which lags spends a small allowance on what is paid already. [The ration](B268-collapse-on-thin-uplinks.md) was in that build too, and we did not tell the two apart. It is 88 again, unless blocks are crowded.

## Gateways and wandering wallets

Ten real processes on `world` and eight cores, once each. p50 / p99 in ms:

| | 10,000 a second | 20,000 |
|---|---|---|
| All through two nodes | 578 / 802 | 747 / 1,061 |
| Each transfer to any node | 591 / 843 | 751 / 1,199 |

## Twice the capacity

Four real validators and their clients on eight cores were offered 52,000 a second for 28 s, once. They paid about 23,000 a second, or 86%. A higher fee's p99 was 3.1 s, the longest step took 176 ms, and nothing went unanswered.
**The aims of 90%, 2 s and 20 ms are all missed.** The profile is flat: searches in the pool's trees, the state's accounts, and ranking.
Counting each sender's transfers then took the median settling of a full pool from 67 to 57 ms, in one pair of runs of `--bench pool` on a busy machine. The rest needs the pool off the core thread.
