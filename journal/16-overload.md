# When processors are short

*First written on 2027-01-04, in 0d3582a.*

**How we knew.** Two drills ran while other work held the 32-core machine at a load of 90 to 200.

## A collapse

With 5 of 16 validators dead at 3,000 transfers a second, checking one block took 2 s instead of 0.6. Its slot closed. The next block
held two slots' transfers and took longer still, and so on up to full blocks: nothing was final for 35 s, twice, and the p99 wait was 84 s.

Halving the block after each lost slot was rejected on paper: the first success would bring back a full block, and lose two more slots.
Instead a proposer times its own checks of recent blocks, and cuts no part that it would itself have checked too late
(`crates/replica/src/validator/speed.rs`, 0d6379b). At the usual speed the limit is above a full block.

The same drill then missed no slot at a load of 110, with a p99 wait of 8.3 s. That proves less than it seems, since spreading bodies
ahead of their slot landed in between. An attempt to compare the two builds on two cores each starved both, and was abandoned.
In the simulator (`scenarios/load/slow-processors`, on the earlier timetable) the collapse does not happen at all, because the proposer's intake slows down too. There the limit
only saves a slot:

| Processors 4 times slower, seeds 1 and 2 | p99 wait | Missed slots |
|---|---|---|
| No limit | 27.4 s, 17.5 s | 3, 2 |
| Limit | 19.7 s, 19.0 s | 2, 2 |

## Transfers left behind

At 6,000 a second and a load of 200, the validators got 0.2 of a core each, and a backlog grew until 163,000 transfers expired. The
checker also found 729 that were next in turn, and were passed over while later ones were paid. A proposer checks a limited number of
forwarded transfers in a slot, and each node sent first the lowest nonce *that it held* of each sender, however far that was from its turn.

Nodes now send first what is nearest to the account's own nonce (319b414). Simulated, with seeds 1 and 2:

| | Before | After |
|---|---|---|
| 4 times slower: p99 wait | 13.1 s, 12.9 s | 13.0 s, 12.9 s |
| 7 times slower: p99 wait | 65 s, 78 s | 57 s, 50 s |
| 10 times slower: finalized, of 240,000 | 133,232 and 131,564 | 150,532 and 141,722 |

**A wrong guess** was that nodes renewed too early, before they had executed the slot's block. Waiting for that changed nothing at 4 times
slower, and made the p99 wait worse at 6 (55 s and 40 s, against 35 s and 34 s), so it was not kept. (e171f5f later made a change of that kind, among others that spare the proposer.)

**What remains.** A chain that lacks the processors for its load still accepts transfers until the pools are full, and they can expire there.
