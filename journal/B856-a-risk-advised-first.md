# B856. A wiped validator advised a risk where starting a peer would do

**How it showed.** One of four was only stopped, and another came back empty. Its status offered an import or `tessel signer init`, and nothing else.

**Cause.** Only the advice for a copied record began with the safe step.

**Fix.** All three now say first to start every validator that still has its disk.

**Test.** `an_empty_disk_whose_clock_creeps_right_waits_on_a_stalled_chain` checks the order.

**Found by** an independent attack on the wait for witnesses, by a model.
