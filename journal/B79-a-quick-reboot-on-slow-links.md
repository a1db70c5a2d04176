# B79. A quick reboot on slow links

**Open.** On links of 1.999 s, a validator that the chain needs comes back with no mirror before the others have stalled. In [Timed](../spec/checks/Timed.tla), finality then took more than five slots in 20 of 24 plans,
and at most 23.1 s. After 8 s away, or on quick links, it was in time.

**The cause.** The first answers say "moving", so it resumes only after three or four hops. It then [sits out](84-the-keep-vote.md) nine rounds, which takes two skip certificates, and the next block takes four hops more.
Five slots hold ten hops.

**What shows it.** `cargo xtask spec B79` must find a late run. The other checks give just these plans a sixth slot. No mend has been tried.

**With real nodes** on links of 1.9 s, `slow_restarts_rebooted` was late in 7 of 14 reboots at 214fc2b1, and the worst took 24.8, 29.9 and 34.0 s. That is more than the model's bound. Its reboots follow each other closely, and some are of three at once.
