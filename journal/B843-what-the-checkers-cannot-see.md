# B843. The checkers and adversaries leave some rules untried

**Fixed in part.** Found by a model that read the journal for faults that were left.

| What was untried | Now |
|---|---|
| The lab's checker takes the registry from the nodes, and does not check the order of the queue or that absent members go | Every replay holds the registry to `Seats.tla` ([entry 380](380-a-spec-of-seats.md)) |
| No adversary made up orders or named its own next set | `tessel-lab orders` gives the rules bad ones, and the adversary `oust` forges a header's terms |
| No adversary used a retired key or miscoded a part | `haunt` and `false_parts` do |
| The black box could miss conflicting votes after epoch 0. It put a certificate with no known header in epoch 0, and believed a node about its epoch | It goes by headers and signatures. `keys_gone_wrong` has four forgeries of a newcomer's votes, and the old check missed two |
| No story forked across a change of validators | `fork_across_seats` does |

**What is left.** No fix was tried for these, and no test shows them.

- No adversary aims at presumed blocks, or puts a forged order in a block.
- The simulator charges nothing for admitting a transfer, so it does not show overload as real hosts do.
- The fixes of B300, B455 and B456, and parts of those of B187, B189, B276, B380 and B445, have no test that was seen to fail.
