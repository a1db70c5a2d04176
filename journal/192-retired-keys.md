# 192. Retired keys

2027-01-08. [Entry 345](345-spent-forks.md) has replaced its test.

**The problem.** Any fork halted a node for good, whatever its epoch. Keys that have left can sign one at no cost.

| When does a fork no longer halt? | Among 1,200 | Among 7 | Verdict |
|---|---|---|---|
| After 30 epochs | 360 keys have left at most | All founders can be gone after 7, with no deposit, and halt the chain for 23 more | Rejected. It also ignores an old fork of a set that never changed |
| Once those who left, with a third of today's set, make that epoch's quorum | 401 keys, so 34 epochs at least | 3 keys | Chosen, as [E13](../docs/protocol/seats.md). Any client can tell from the handovers |

**A wrong turn.** Nodes first dropped such a fork, since a peer that is catching up would be shown it and halt. A second reader broke promise 2 with that. Three twins of seven fork under a partition, each side ejects the other's two as absent,
and the twins rotate until the epoch is retired on both. Now the fork is kept and served to clients, and only withheld from peers that ask in that epoch.

The same story showed that the two sides would never have met, retired or not, since nobody wrote to a key that had left. Each member now asks one leaver for its status in a slot.

The file `evidence` now has all of the store's handovers. Otherwise a node that kept such a fork and lost its store would start in epoch 0, and halt.

**What it costs.** If a third do fork, and keep the sides apart until the epoch is retired on both, neither side halts. Operators learn of it only from the evidence.
[B390](B390-a-second-past.md) has what retired keys can still do.
