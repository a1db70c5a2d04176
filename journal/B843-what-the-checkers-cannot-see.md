# B843. The checkers and adversaries leave some rules untried

**Open.** Found by a model that read the journal for faults that were left.

- The lab's checker takes the registry from the nodes, and does not check the order of the queue or that absent members go.
- No adversary uses a retired key, makes up orders, miscodes a part or aims at presumed blocks.
- The black box can miss conflicting votes after epoch 0, and no story forks across a change of validators.
- The simulator charges nothing for admitting a transfer, so it does not show overload as real hosts do.
- The fixes of B300, B455 and B456, and parts of those of B187, B189, B276, B380 and B445, have no test that was seen to fail.

No fix was tried.

**Test.** None.
