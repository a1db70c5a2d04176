# 380. A spec of seats

2027-01-09. For [B840](B840-replay-and-the-code-disagree.md) and [B841](B841-rules-with-no-spec.md).

**The problem.** A replay believed a node about its members and its closing blocks. Scenarios short enough to replay see a few orders, and never an absence or a thaw.

**The choice.** `Seats.tla` is one function, from a block's operations to its registry, payments and terms, as `Validator.tla` is for votes. Three things use it.

| | Gives it | Shows |
|---|---|---|
| Every replay | Each block that a node found valid, if it has operations, changes the registry or ends an epoch | The program as shipped keeps to it |
| `tessel-lab orders` | Random operations, half of them bad, for about 350 epochs with each seed | The code also refuses what the spec refuses, in cases that few scenarios reach |
| `Seating.tla` | Every order of a few operations and roll calls | The rules give what they are for. Thirteen broken variants each fail |

One seed had 14 ejections for absence, 22 for offences and 23 numbers that were given out again.

**A trace carries all that a block went by:** the registry before it, the escrows, and everyone who has had a seat. So a line can be judged alone, after a snapshot or a restart too. Only a traced node makes such a line.
The spec checks that an epoch has the members that its terms gave it. It believes the node about escrows' balances, and about which handovers it knew when it judged a fork.

**Not taken.** Seats as variables of `Node.tla` would have made every replay carry a registry through snapshots, restarts and old disks, to check the same function.

**What failed.** Forks of random epochs hardly ever fell on the handover at which one is spent, so a planted error of one handover passed. The driver now judges a few forks again after every handover.
The bound of 256 joiners and the last of 2,048 numbers are in the spec, and no random run reaches them.
