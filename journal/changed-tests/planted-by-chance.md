# Two planted bugs that showed only by chance

When the lab's scenarios took the newest rules, `cargo xtask planted` missed two bugs. In both runs the bug had done no harm, so the checker had nothing to report. Each keeps its code, its seed and the promise that must be named, and gets a scenario that does not rest on luck.

| Bug | Old scenario | Caught in | New scenario | Caught in |
|---|---|---|---|---|
| Accepting a transfer that the pool has not taken | `healthy.json` | 44 of 50 seeds | `steady.json` | 4 of 4 |
| Carrying on after proving a fork | `lopsided.json` | 5 of 8 seeds | `fork-private-follower` | 6 of 6 |

The first drops one id in 32, and `healthy.json` sends only 100 transfers: with seed 1 all were paid. `steady.json` sends 400.

The second needs a side that could still finalize once the fork is proved. After twins meet, that depends on the moment, and `lopsided.json` had been retimed once already. Colluders with a private branch keep the public chain going whatever happens. `lopsided.json` had no other use, and is deleted.

With no bug switched on, neither new scenario reports that promise.

## Second reader

By reading. Each bug's code and promise are unchanged. The first now escapes only if none of 400 ids is among the one in 32, which is 3 chances in a million, for 4 in 100.
The second's scenario has a quorum that goes on without the colluders' branch, so a node that does not halt reports more blocks. Both are as strict.
