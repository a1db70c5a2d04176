# B826. Some simulated recoveries with changes of seat are late

**Open.** Found by the simulations in [entry 167](167-forty-thousand-scenarios.md).

**How it shows.** In seed 9204719 of `explore --seats`, finality has not resumed everywhere 22 s after a needed restart on links of 1.7 s. Seeds 9217061, 9219283, 9500407 and 669 were late at earlier commits.

**Cause.** Not traced. The first may be [B79](B79-a-quick-reboot-on-slow-links.md).

**Test.** `known_b826` in `crates/lab/tests/reseating.rs`, for the first.
