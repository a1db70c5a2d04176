# 345. Spent forks

2027-01-09. It replaces the test of [entry 192](192-retired-keys.md).

**The problem.** That test counted the keys that had left, and not the culprits. So one old key with liars could halt the chain at any time ([B656](B656-one-old-key-halts-the-chain.md)), founders could halt a chain that had outgrown them ([B655](B655-a-halt-on-a-chain-that-has-grown.md)), and a fork whose culprits all still sat could halt nobody ([B814](B814-a-fork-that-is-found-too-late.md)).

**No test is right in every case.** Among 1,200, a lying leader gets 400 honest votes for block A, and 400 for B. The other 400 keys sign both, and one of them leaves.

- In one world they signed at the time, and some exchange holds a receipt of B. That is a real fork, and a node on A must halt.
- In the other, the leaver was honest, and its key leaked afterwards. Only 399 ever lied while they sat, and P110 forbids a halt.

A signature has no date, so the node sees the same bytes in both worlds, and does the same. The argument holds after any number of departures. A rule can only choose when it stops halting.

| A fork stops halting | Verdict |
|---|---|
| Never | Any old third could end the chain |
| As soon as its seated culprits are under a third | One of 400 culprits leaves, and a real fork escapes after one handover |
| Once they have been under a third for 31 handovers and as much time | Chosen. Whoever halts the chain still has a deposit frozen. The time keeps two thirds from signing 31 handovers in a second |
| The same for small sets too | Rejected. Seven founders can be gone in seven epochs with no deposit, and could halt the chain for weeks more. By reading, the story `every_founder_replaced` would fail |

So an epoch of under 100 members keeps the old count as a second way to be spent, but only while the culprits are under a third. The verdict holds from the first epoch that gives it, so a shrinking set does not undo it.

**Masking.** A file held one fork, and a later one was dropped if it named nobody new. A spent fork could then hide a live one. The live one now goes first in the file, which keeps the format. Counting all the file's culprits together was rejected, since nodes pass on one offence at a time.

**No separate record of the halt was added.** The verdict depends only on the evidence and the handovers that are saved beside it, and a halted node takes no more handovers. One that is still being written counts, or a restart could undo the halt.

**Checked by** `spec/checks/Halting.tla`, for sets of up to ten and 31 handovers, in up to 103,468 states. Each of its five conditions fails a check when it is dropped. Traces are not replayed against it. [vectors-halting.json](../docs/vectors-halting.json) pins the code, and the lab's `haunt` attacks it.
