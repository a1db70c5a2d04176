# 433. `explore` bounds what it excuses

**The problem.** `explore` lets a late recovery pass for three reasons, and each is sound for one seed. But it printed "0 broke a promise" and exited 0 however many seeds needed them. A change that made every second recovery wait for witnesses would have passed.

| Excuse | Measured | Bound |
|---|---|---|
| Byzantine validators held finality up, but not for good | 27 of 12,008 with such validators, in [B61](B61-colluders-on-slow-links.md). 0 of 182 at 71f73975 | 0.5% of those |
| Only shrunk limits made it late | 1 of 3,000, in [the changed tests](changed-tests.md). 0 of 300 at 71f73975 | 0.2% |
| It waited for witnesses | 25 of 300 from seed 400,000, and 5 of 150 in a review. 3 of 60 with `--images` | 10% |
| The same, with `--blackouts` | 15 of 60 | 35% |

**Decision.** A run fails if a count is over its bound by more than three standard deviations. For 2,000 seeds that allows about 14, 10 and 243. The counts and what is allowed are printed, and are in `explore.json`. The excused scenarios are saved beside the failed ones.

**Other options.** A fixed percentage fails a short run on its first unlucky seed. A list of excused seeds would go stale with every change to who leads.

**Its weakness.** A short run can see only a large change: 100 seeds allow 20 waits, where 7 are usual. The rates with `--seats`, `--epochs` and `--changes` were not measured again.
