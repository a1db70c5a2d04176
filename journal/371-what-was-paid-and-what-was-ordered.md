# 371. Does what is paid equal what was ordered, under faults?

2027-01-09

**The problem.** The fixes of B600 to B629 each have a test of their own. This is the check of all of them together, by the independent testers' scripts. Only their ports were changed.

All runs are of b0fb7aef, with release programs and a new chain each. They shared three cores of a busy machine.

| Script | What it does | Runs | In all |
|---|---|---|---|
| A month of paying | Six clerks run `pay` and `send --id` for 120 s from three wallets, each with two copies of its key. Half their commands may be killed. Nodes are killed, paused, wiped and cut off, and fees and epochs change | 10 of 10 passed | 74,867 ids, each paid once with its own receipt. 2,719 statements and 40 watches agreed with the blocks |
| The SDK's soak | Three payers share a queue's journal for 120 s, beside a feed and a watch. They are killed and paused, proxies drop, delay and alter answers, and nodes fail | 10 of 10 passed | 9,714 orders, of which 1,396 were cancelled. The others were each paid once, and every deposit was credited once |
| The scripts that first showed B600 to B629 | One fault each | 36 of 36 passed | |

No run failed or was repeated.

**What this does not show.** Neither long script loses a journal or changes an id's spelling. The copies of a key share a home, so [B706](B706-one-transfer-from-two-machines.md) is not tried. The bridge's soak was not run.
