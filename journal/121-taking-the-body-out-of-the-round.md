# 121. Taking the body out of the round

2027-01-08. [The second option has since been built](170-a-body-in-parts.md). This is arithmetic on [run 39](131-the-figures-among-1200.md).

A round takes 247 ms and 32 µs for each transfer, and a block holds what came during a round. So at a rate r it lasts 247 / (1 − 32 µs × r): 273 ms at 3,000 a second, 363 at 10,000 and 686 at 20,000.
The measured medians were 263, 361 and 681. The wait holds about two and a half such rounds at p99. So tuning the 32 µs gains ever less, and 20,000 needs them off the path.

| Option | Takes off the path | Costs |
|---|---|---|
| Check signatures as each part of a body arrives | Up to 3 of the 10 µs of executing | Parts that decode by themselves. No rule changes |
| The next leader spreads its draft in parts while its parent's votes are under way | It already fills the draft then, for about a third of a round. So roughly two thirds of all 32 µs | A body that is named by its parts, so new rules. Relays must serve two leaders at once, and a deputy only from its own round on |
| Nodes spread batches ahead, and blocks name them | All but applying them, about 4 µs | At 8 transfers a second for each node, a batch is one transfer. So they must first be gathered by region, which is a hop more, and a voter that lacks a batch must fetch it |
| Let a usual block be 2 MB | Nothing, but 20,000 a second would fit | 400 ms more for each round that a colluder drags out |

The second is the one to try first. An early body failed in the prototype because it only grew old. This one is topped up at the cut.

Three things need a trace before any design: why the slowest transfers miss five blocks while Frankfurt is down, why the busiest wallet starves at 20,000 a second while blocks are not full,
and why returning validators take 15 to 43 s to vote among 1,200, where 48 simulated ones take 4.
