# B970. Commands answered beside a node that had proved a fork

**Found by** an independent test of the clients, by a model, as a lead.

**How it showed.** One listed node served a branch, and another had halted on proof of the fork. `tessel receipt`, `history` and `checkpoint` exited 0.

**Cause.** `receipt` ended at the first receipt. `history` heard of the fork while it ranked the nodes, and never looked at that. `checkpoint` asked only the first node.

**Fix.** `receipt` gives every node up to 4 s to show its evidence, and `history` fails on what it has heard. `checkpoint` still takes its block from the first node, which is the one that its user trusts. It then reads that block through a feed of all the nodes, which also compares their branches.

**Cost.** A hung spare node delays `receipt` by 4 s, and `checkpoint` by three slots.

**Test.** `b970_…` in the command line's `questions`. Seen to fail without the fix.
