# B657. A node that replayed a retired epoch made others halt

**Found by** an independent test of epochs and seats, by a model.

**How it showed.** A validator kept a fork by retired keys, and lost its store. Two nodes that caught up from it halted for good.

**Cause.** Only its own halt went by the handovers beside its evidence. What it showed went by the epoch that it had replayed to.

**Fix.** It shows nothing of that epoch's evidence, and takes more without halting. A new retired fork also went to four random peers, who might be behind. It now goes only to peers that have spoken from the present epoch.

**Test.** `b657_…` in `replica/tests/sync/retired.rs`.
