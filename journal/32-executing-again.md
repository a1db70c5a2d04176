# The checker executes every final block again

*First written on 2027-01-04, in d3bb893.*

**Problem.** Finding 1 of the first audits made a block final whose body did not give its header's state, and finding 3 paid
nobody while no slot was missed. The checker had a word for neither.

**Why the earlier tests missed them.** The checker rebuilt the state from clients' receipts, so it knew no block's bytes. Any
transfer that an attacker made was reported as `applied_once`, with a bug or without, and so no adversary made any. No run
restarted its nodes unless the scenario did. `not_lost` counts only honest leaders' blocks, so a chain with none passed, and it
forgave any transfer that had a receipt in the end.

| Where the bytes come from | Verdict |
|---|---|
| The stores, at the end of a run | Long runs prune them, and a wiped node has none |
| The replica's output | It is the replica's own word, which is what was wrong |
| Each honest store, as each block is reported | Chosen. Copies that agree are kept once |

| Where a drill on many hosts executes them | Verdict |
|---|---|
| At the merge | Ten minutes at the peak are 137 MB of signatures, which do not compress, from each host |
| On each host, once its validators have stopped | Chosen. The record keeps flaws and strangers' transfers, and receipts give the rest |

Loading a state of 400,000 accounts for each of 1,200 stores would cost far more than the run. Stores whose snapshot and later
blocks hash alike share one load, and each still starts its own replica.

**Inclusion.** A block does not show in what order transfers reached its leader, so "outranks" is read as "pays at least as much".
A full block excuses only the time since the last honest one, so that one full block cannot excuse a long capture.
A first version timed expiry by the true clock alone, and blamed a chain whose clocks were an hour ahead for transfers that it
had rightly expired.

**The lost transfer of `bouncing.json`, seed 1, was the checker's mistake.** On those links the chain is mostly stalled, and L2 then
allows only small blocks, of seven transfers. Five of the seven honest blocks that left row 432 out were such blocks, and full, but the
checker took any body under 1.5 MB to have room. Its node held the row throughout: mend the links, and all 600 are paid.
The first guess was that forwarded transfers missed a proposer who was not the expected one.
